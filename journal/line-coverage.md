# Line coverage

## The problem

A pass said which faults and probes had never fired, but not which code had never run. A change could pass the gate with none of its lines reached.

## Options

Only the last was built.

| Option | For | Against |
|---|---|---|
| `-C instrument-coverage` | Exact, even for code that the optimiser removes. | A second compilation of about 300 core-seconds, and LLVM's tools. Nothing for `--build ID` or for executables. |
| Breakpoints set through `ptrace` | No change to the simulator. | The sandbox forbids it, and the driver does not know where a guest's code lies. |
| Traps in every process of the hunt | It would cover every run, and not only the corpus. | The translator that counts work, and the search for a loop, both read the code. A mistake there could change a verdict. |
| **Traps in separate processes, which run the corpus again** | One mechanism for handlers and executables, on the very build that was hunted. | An optimised build's line table has gaps. |

The driver reads the line table, with the call sites of inlined functions, and sends ranges of addresses. A range is filled with traps from end to end, so nothing has to be decoded, and a jump into its middle is seen too.
Each process is given only the ranges of lines that are still unreached, and makes 16 runs.

A patch of the rewriter can span two lines. It is watched as one range, and counts for both.

## Results

A hunt of chainkv with a budget of 60 core-seconds took 83 in all, on a busy machine. Its 512 replayed runs reached 9,606 of 11,065 lines.

Of the first ten unreached lines that we read, eight were a function's header or a closing bracket, whose only code is for unwinding. Such lines of Rust are now left out.
