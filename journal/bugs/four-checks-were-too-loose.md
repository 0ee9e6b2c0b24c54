# Four checks excused more than the promises allow

Found by a second reading of changed checks. None was seen to hide a bug.

| Check | It excused | Now |
|---|---|---|
| `files.rs` | Any cut of the log during any fault, once the disk had been full. | Only a delay of the disk or process that follows on a full disk prolongs the excuse. The log must still fill half of the room that the node measured. |
| `agreement.rs` | A request executed on both sides of a fork, once any loss had been accepted. | A lineage's history begins with what it inherited. |
| `availability.rs` | An outage of three voters, if a recovery had named a rival of one. | A recovery displaces no voter. |
| `waits.rs` | Waits beside three voters; a moved disk as its own replacement; `split` for a ninth ancestor. | None of these. Descent is by the checker's own tree. |

The first two have unit tests beside them.
