# tg-8: over 64 ignored violations hid the rest of a history

**Found by** the outside check of local verdicts, at 86e1cf8b.

**How it showed.** 70 ignored stale reads came before a read of a value that nobody wrote, and the hunt passed.

**Cause.** The check passed when it ran out of searches, or when a later search was too hard.

**Fix.** Both are now `unsupported`. A short history gets more searches: as many as cover a million calls.

**Cost.** A long history with an ignored bug in very many of its calls now gives exit status 2.

**Test.** `what_follows_many_ignored_violations_is_reported_or_has_no_verdict` in `reprise/sim/src/kit/history/linearizable.rs`.
