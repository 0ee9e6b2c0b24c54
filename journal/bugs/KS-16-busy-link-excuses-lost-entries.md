# A link that was busy with repeats excused their loss

- **Found by:** Hunts of the clean store.
- **How it showed:** A link of 2 MB/s lost every entry. All nodes stayed healthy, and writes stopped.
- **Cause:** The sender called the link busy, so the receiver saw no gap. The repeats themselves kept it busy.
- **Fix:** The sender stops calling a link busy that carries only repeats of what never arrives, or whose backlog stands still. The rule for gaps then finds both ends. A clock that only declared a stall was tried earlier, and left 9 of 16 lucks failing.
- **Cost:** None was seen. The half for a backlog that stands still has no test of its own.
- **Test:** `regressions/busy-link-excuses-lost-entries.json` failed under 26 of 33 lucks before, and none of those after. Under one of 200, luck 47, service is still back late: after 4.4 s, against a limit of 4 s.
