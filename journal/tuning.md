# Letting counts guide the compiler

**Problem.** A run's profile is flat, and most calls between store and simulator go through
`dyn Host`, which is why link-time optimisation alone had gained nothing. Counts from real runs let
LLVM guess those calls' targets, and inline what is hot. But a build's ID must follow from its
source, and an edit must reach its first checked seed in 20 s.

**Where the counts live.** Counting on each machine would make the ID depend on when that was last
done. So they are a file in the tree: 1 MB, or 260 KB compressed. The same commit gave the same ID in
two directories and on two machines. Functions that were never called are left out, which more than
halves the file, and keeps the compiler from treating them as dead.

**Options**, before any change to the source, in CPU for a checked seed. They ran side by side on
the same 16 seeds, twice, on a loaded machine.

| | ms | From an edit to a checked seed, on a quiet machine |
|---|--:|--:|
| No counts, no LTO | 457, 443 | |
| Counts, fat LTO | 341, 349 | not tried: one core does it all |
| Counts, thin LTO, one codegen unit (`c5a61bd`) | 369, 352 | 23.1, 24.5 s |
| Counts, thin LTO, sixteen units | 379, 386 | |
| Counts, thin LTO, four units (chosen later; 3% dearer than one) | | 16.5, 14.8 s |

Thin LTO without counts took 419 and 456 ms, in a trial where no LTO took 433 and 440.

**How they age.** LLVM finds a function's counts by its name and the shape of its code. Two planted
bugs that edit hot functions cost 2% and 8% more instructions than the unedited build. A private
function's name includes its codegen unit, hence few units. A new compiler or dependency renames
everything, and a run then costs about what it would with no counts. Since that would pass
unnoticed, the driver looks for the package's functions in the file, and says when they are gone.

**What failed.** We first counted in served processes, through counters mapped to a file, since those
processes are killed and never exit. `llvm-profdata` rejected every such file as truncated. `BUILD
train` takes the same paths through observer and allocator, and then returns.
