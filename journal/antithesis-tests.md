# Running Antithesis's tests unchanged

The sources were the SDKs for Rust and Python, Antithesis's page on test commands, and `test-commands.md` in its `antithesis-skills`.

**The random source.** With only `ANTITHESIS_SDK_LOCAL_OUTPUT`, an SDK draws from a generator of its own, which no search can steer. Each SDK first tries `/usr/lib/libvoidstar.so`, so every machine now has one.
It is 3 KB of Rust with no C library, so it suits glibc and musl alike, and it makes system calls with numbers of our own. Opening a device from it would have taken a descriptor from the program.
`build.rs` compiles it with `rustc`: a C compiler would be a new requirement, and a committed binary could not be reviewed.

**Where commands run.**

| Option | Result |
|---|---|
| A machine for each command | Commands share files with `first_`, and there are only 16 machines. |
| A scheduler as a guest program | It would take the place of the image's own program, and could not keep a serial driver apart from another machine's. |
| **Further processes, which the simulator starts beside the machine's own** | Chosen. Status commands and `--exec-at` use the same call. |

**Several trial runs.** A run has one template, one `first_` and one last command, but the trial must see every assertion and every installed file that any command uses. So the low values of `test_schedule`
go through all of them, and each gets a trial run. Higher values combine them at random.

**Differences.** Antithesis starts the last command as faults stop, and we do after the calm, so its retries are seldom needed. It strikes a workload's container with faults too.
Ours include power losses, which would lose the unsynced files of a `first_` that was never written to survive them. So a service with test commands is a client by default.

**A bug that this found.** A shell command aborted in `malloc`. A child of `vfork` hands the top 4 KiB of its stack back to its parent, and with a small environment those reached into the heap.

## The rules in detail

These were [moved here from the manual](a-shorter-manual.md).

A machine starts commands four times a second, and runs three at most, or two if any is a shell script. Which ones is a choice, so it is steered and shrunk too. The setting `test_schedule` picks the template and the commands that run once.
