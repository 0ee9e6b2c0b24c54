# A member whose slow reads held up its merges was dropped late

- **Found by:** a hunt of the clean store. Hunts later called its declaration void, since its plan reached the probe without the fault too.
- **Cause:** nodes timed their reads only when a lookup was late. A merge was judged only by its longest step.
- **Fix:** a step that holds up writes for over a tick also starts that timing. The rule for slow reads is unchanged.
- **Test:** the plan of this name in `regressions`, which failed under 5 of 33 lucks.
