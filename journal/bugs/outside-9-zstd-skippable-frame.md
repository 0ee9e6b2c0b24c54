# outside-9: a skippable frame is refused

**Found by** the outside check of assumptions about images and SDKs.

**How it showed.** A layer as of zstd:chunked gave exit status 2.

**Cause.** The decoder leaves such frames to its caller.

**Fix.** They are skipped, also as the first frame, where `pzstd` has one.

**Test.** `skippable_frames_are_skipped_wherever_they_stand`.
