# Benchmarks on pinned systems

## The problem
A benchmark's bugs are patches to the store, and 113 commits had edited existing patches to keep them applying. Porting a held-out bug also means reading it.
The coming redesigns delete the code of many, so the sets would shrink, and figures from before and after would be of different bugs.

## Options
| Option | Cost |
|---|---|
| Port every patch, and keep the old one in a `baseline/` folder | It was the practice. Each redesign pays for it, and the two versions are measured on different code. |
| Keep a copy of the store in the tree | About 45,000 lines that nobody may edit, in every search of the source. |
| Check out the old commit whole | It would measure the old simulator and the old search. |
| **Take the systems and the zoo from 9fe8da5a, and everything else from the working tree** | Chosen. It needs the history, and the released API has to keep compiling, which we promise anyway. |

A commit's hash names the systems, since a tag need not reach every clone. CI checks that they compile and that every patch applies, for 150 core-seconds from nothing.

## What it gives up
A benchmark on the pinned store does not see what a faster store would save. It also keeps that store's own bugs, so a find still has to pass on the clean build.
The zoo itself is not pinned: its bugs guard today's store, so each keeps a patch for as long as its code exists.
