# A node that learned of a recovery cut its planned stop short

Found by the large run, and then taken for an error of the check.

**How it showed.** A stopping node exited at once and with an error, and its clients lost their replies.

**Cause.** It gave its data up as soon as it heard of the new lineage.

**Fix.** A stopping node leaves that to its next process. The check judges such stops again.

**Cost.** One more restart.

**Test.** `chainkv/sim/regressions/superseded-during-a-planned-stop.json`.
