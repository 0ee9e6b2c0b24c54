# A page for each commit

## The problem

A person who is about to release asks one question. The farm answered another: it listed campaigns, and a commit has many, such as its gate, a short hunt from CI and the standing hunt.

## The decision

One function sums up a commit's hunts, whether they come from a farm or from a state directory. One more puts that into words. The page, the terminal and the JSON show those, so they cannot disagree.

- **The answer is never "yes".** It is "no", "not known" or "nothing found against it", and each section ends with what its figure cannot show.
- **An inherited or ignored bug makes it "no".** A gate asks who brought a bug, and a release whether it is there. Only a declaration or the profile accepts a bug, since those are reviewed with the code.
- **A bug of a neighbouring commit counts too.** A hunt that missed a rare bug would otherwise clear a commit that has it. If the farm has not shown this commit to be free of it, the answer is at best "not known".
- **The hunts must together have done what one needs in order to pass,** such as reach every `must_reach`.

## The figures

| Figure | How it is made | What was rejected |
|---|---|---|
| Planted bugs caught | Those that `reprise zoo` found in no more CPU time than this commit's search has had | Hunting the zoo for each commit, which multiplies the cost by its size |
| New behaviour | The runs that added to the corpus, in the latest third or more of all runs | The corpus's size, which is capped, and is mostly other commits' doing |
| Lines | A worker reruns the corpus, when a standing hunt has had five core-minutes, and again at each fourfold | Tracing every run, which would slow the search |
