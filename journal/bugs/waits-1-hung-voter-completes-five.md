# A replaced process that only hung completed five

- **Found by:** the outside check of the store's fixed waits.
- **How it showed:** node 4 hung and was replaced. All other machines lost power, two came back rolled back, and the intact replacement stayed off. The hung process resumed, and the five served without a confirmed transfer.
- **Cause:** a voter was judged only by the table of processes, which a restart forgets. Only other nodes were judged by the table of places, which is on disk.
- **Fix:** a voter does not make up five if another place was named for its node after its last START (`stand_ins`, in `quorum.rs`).
- **Cost:** such five wait, as `replaced_process`, just as if that machine had rebooted.
- **Test:** `a_replaced_process_does_not_make_up_all_five_with_nodes_that_have_restarted`.

## Why it is safe
The rule only refuses quorums. Three of the other four nodes synced the replacement's place, and three used disks include two of those four.

| Attack | Result |
|---|---|
| The hung process is one of three voters | The other two joined through CONFIRMs that carried the table of processes. If all had forgotten it, five or a recovery came between: five name the replacement again, and a recovery leaves the lineage. |
| The replacement runs in the same place | The directory's lock shows that the old process has ended. Exact clones are outside the model. |
| The old place is named again, for a chain that never starts | The table keeps two places, and the voter's last START is unchanged. It waits. |
| The proposer does not know the place | It merges every report's table before it counts. |
| Every disk that knew the place is rolled back or emptied | With three emptied, five wait. Otherwise no node present can know of it, so they serve, as they would if the old machine had rebooted. |
