# Writes stopped for as long as a partial partition lasted

- **Found by:** Hunts of the clean store.
- **How it showed:** Three nodes could not reach each other, but each reached the other two. Nobody proposed.
- **Cause:** Each of the three called its links slow and left proposing to others. The other two found the chain healthy.
- **Fix:** A node that has known of no sound chain and no proposer for 2.5 s neither yields nor rests (`health/outage.rs`).
- **Cost:** A node with bad links may become the head, if nobody else has proposed in that time.
- **Test:** `regressions/three-nodes-each-step-aside.json` failed under 6 of 33 lucks before, and none after. `lasting_faults.rs` has the story.
