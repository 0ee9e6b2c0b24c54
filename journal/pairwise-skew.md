# Skew is confirmed between every two members

**Problem.** The bound is pairwise: no lease may come from a round throughout which any two clocks
were over 500 ms apart. The first store compared each member only with the tail, so members 400 ms
either side of it passed. Some 220,000 seeds did not notice, because the check made the same
comparison, and even imported the store's constants. A reader comparing both with the requirement did.

**Options.** Neither was timed; each is a few additions an answer.

- *Keep the tail as the reference, and weaken the claim.* No read was stale, since safety rests on
  drift. But the refusal exists to expose bad clocks, and it would expose them only beyond a second.
- *Keep the least and greatest offset seen in the round* (chosen), and test each answer against both.

The share of reads served by lease stayed at 82%. The check now compares all pairs, with constants
of its own.

**What came of it.** Members read their clocks at different moments, and that showed twice, each about
once in 200,000 seeds. When two clocks step within one round, no node can see the skew, so the check was
wrong to object. When the tail's clock drifts during a slow round it hides a few milliseconds, so the
store was wrong, and now allows for drift of both clocks.

**Lesson.** A check written beside the code inherits its reading of the requirement.
