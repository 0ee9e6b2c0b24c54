# Installed files that a build leaves out

A build has the installed files that the run without faults used, and their neighbours. A recovery that needed another one got ENOENT, and the program was blamed: a module that Python
imported only after a restart was an uncaught `ImportError`. A missing command was `unsupported`, but as "execve, which the simulator does not emulate".

| Option | Result |
|---|---|
| Trial runs with faults | Not built. They cost more, and still miss the rare paths that a hunt is for. |
| Distrust any failure after an ENOENT under `/usr` | Not built. Searches of `PATH`, locales and modules make those in every run, so real bugs would be hidden. |
| Ask this machine when a run fails | Not built. A farm's worker is another machine, and a verdict must follow from the build and the plan. |
| **Each folder keeps hashes of the names that it leaves out** | Chosen. A run that meets one, and fails later, is `unsupported` and names the path. |

What had gone wrong before that lookup is still reported as it is. A run that passes is a pass.

Excusing every later failure was too much: `import asyncio` tries libssl and does without it, and a real `KeyError` after that became `unsupported`. So a panic or an exception is excused only if it
names the file or says that something is missing. Otherwise it stands, with the paths in its evidence.

Only names one level below the build's folders are known. So a path that does not exist on this machine either is named too, if it leads through a folder that was left out. Listing it in `also_uses` settles that.

Python lists a folder and never looks for a module that was not in the list. So a folder that the trial run listed gets its small files and empty subfolders.
