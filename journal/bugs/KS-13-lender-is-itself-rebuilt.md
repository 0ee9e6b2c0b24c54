# A proposer does not see a copy from another lender (open)

- **Found by:** a guided hunt of the clean store.
- **Cause:** a proposer counts only what it sends itself as progress. It gives up again and again while an awaited node copies from another.
- **State:** changes of timing have hidden it, and nothing has fixed it. Its plan fails under none of 1,500 lucks and 700 variations, so no fix could be judged by it.
  The plan is now `regressions/lender-is-itself-rebuilt.json`. No test shows the bug.
