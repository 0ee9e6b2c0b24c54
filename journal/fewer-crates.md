# Fewer crates, and shorter documents

**Problem.** A simulation had to choose among five crates, and the tester was cut into 24. The documents had 48,000 words, many of them in a private vocabulary.

**The merge** (c31162c) was done by a script, so that it could be rehearsed while other work went on. It moved code and changed no trace.

| Choice | Why |
|---|---|
| The real host is a feature of `reprise-host` | Production code then has one dependency. The crate stays `no_std` without that feature. |
| `reprise::main!` installs the allocator | A test can link the simulator without it. |
| `linux` and `programs` stay apart | `linux` knows only the host interface, and its `unsafe` code is easier to review alone. |
| The farm's test fixtures are a feature of the farm | As a crate of their own they would have depended on the crate that tests with them. |
| `Span` and `Catalog` keep their names | The proposed `Duration` and "manifest" already mean other things in this code. |

The driver still accepts the old crate names, so that `git bisect` can build older commits.

| | 355af21 | After |
|---|--:|--:|
| Crates, without examples | 30 | 18 |
| Rust files | 745 | 953 |
| Lines of Rust outside test folders | 70,100 | 92,200 |
| Lines of Rust in test folders | 13,100 | 25,300 |
| Lines in `.py` files | 5,900 | 2,100 |
| Words in the README, the two guides at the root, and `docs/` | 47,900 | 22,300 |

The code grew, because executables, the corpus and the store's new commands came in the same period. The median file has 106 lines, still well below the 150 that we aimed at.

**What went wrong.** The rehearsal ran the tests with every feature unified, and so a missing feature of `thiserror` showed only when the real store was built alone.
Links in doc comments were rewritten along with the code, and six of them broke.
