# Every change up to aa1cdfea

The changelog once listed each of these. It now keeps only what a user must know or do.

**reprise**

- A simulator for networks, disks, clocks and processes, with traps and a second run to catch nondeterminism.
- A handler that executes an instruction whose result depends on the processor, such as `rcpps` or `rdrand`, is `nondeterminism`, with the property `instruction`.
- A handler's `spin` is judged by a count of its instructions, so it is the same on every machine. A run in which a handler takes over 0.4 s is made three times.
  A loop that executes few instructions is stopped after a minute of CPU.
- Two heap blocks of a run lie in opposite orders in a seed's two runs, whatever earlier runs left behind, and even if one run fills a lazy static variable.
- An allocation that is too large by itself has a finding for each line.
- `hunt`, which mixes reference seeds with a guided search, keeps a corpus, and shrinks and groups failures;
  `replay`, `explain` and `verify`.
- `--system FILE`, which tests unmodified Linux executables, with rolling upgrades; TCP between nodes.
  An unknown `{placeholder}` in that file is an error, unless `not_placeholders` lists it.
  An `unsupported` run hides no violation in its history, does not stop `--first`, and is an error in a JUnit report.
  Code that is generated at run time gets the simulated `rdtsc` and, where the processor can trap it, `cpuid`.
- Executables: silent clients, stuck readers or writers, crashed children, logged Go panics and malformed Redis replies no longer pass.
  List a client that prints neither a history nor assertions as a `[[node]]`. `RegisterClients` audits the store again late in the calm.
  `msync` and `O_SYNC` save only their own pages, a write to a full disk can be short, and mappings are shared across `fork`.
  Under an emulator, generated code is `unsupported`. Trace hashes change; a finding still replays on the build that showed it.
- Executables see more of Linux's behaviour: SIGPIPE, SIGBUS, `mprotect`, unsorted directories, `CLOCK_BOOTTIME`, process groups and x87 state.
  Calls and instructions that were silently different are `unsupported`; the guide lists them.
  Also as on Linux: private mappings of files, the protection that `mmap` asks for, TIME_WAIT, and waits on a clock that jumps forwards.
- Executables: a system with clients must show a successful call, or an assertion after a reply, and a client may not give up. Permissions are enforced
  and outlast a restart, and so does TIME_WAIT: a server must set `SO_REUSEADDR`. No flag or socket option is ignored in silence.
  `IP_PKTINFO` works, and a limit on memory, CPU time or processes is `unsupported` only once a program passes it.
  `mprotect` works on static data and the heap, and generated code needs `PROT_EXEC` and no longer sees the real processor. `memory` now means more than a
  machine's 8 GiB, and needing over 3 GiB at once is `unsupported`. A hang is named by the function that holds its loop, so some findings' IDs change.
- Executables: a loop that computes until another thread ends it is interrupted, and code that jumps into the middle of an instruction does not see the real processor.
  `MAP_FIXED` works on the main stack, and is `unsupported` at a foreign address. `read_only` may hold any ELF file. Running constants or the stack, and using memory past
  the heap or in a closed library, are segfaults. `TCP_CONGESTION` takes only Linux's names. Tables inside functions are left alone. Trace hashes change.
- Executables: using an address that `mmap` has not handed out, or a page unmapped from the heap, is a segfault. Over 60,000 mappings and gaps on all machines are `unsupported`.
  A function can jump to a label that it computes near a system call. A table inside a function is recognised if any instruction loads from it, or it is no valid code.
  A loop of tail calls through pointers has one symptom. Some trace hashes change.
- A farm that shares many machines among many users, with a dashboard. It keeps failures that arrive after a campaign was
  cancelled or a worker's token was replaced, and up to 1 GiB of corpora. A profile's `name` gives it a corpus of its own.
- A farm that was restored from a backup takes no failure from a user's copy, and can be upgraded again.
- `hunt --resume` refuses `--system`, `--detach` refuses `--junit`, and `zoo --check` refuses `--apply-only`. Each was ignored.
- `reprise`, the one dependency of a simulation, and `reprise init` to start one.
- `reprise::test`: seeds, stories and saved plans as tests. It replaces `reprise::check_regressions`.
- `OsCalls::Simulated`, under which dependencies may use `HashMap`, `rand` and the clocks, and an example
  that runs the `raft` crate.
- The faults `job_stall` and `disk_slow`, reads that take simulated time, and one long fault on a minority (`[long_fault]`).
- `Host::write_and_sync` and `Host::spawn_io`, which keep a handler off the disk, and stalls that block writes.
- `Host::send_expedited` and `Host::backlog`, for links that are full, and `set_accepting` and `is_silent`, for floods of clients. The real host sends long messages in slices, which older programs refuse.
- The fault `freeze`, which stops a process and both its clocks. It is off unless a profile asks for it.
- Every kill now falls inside a handler or job that is waiting, however it is aimed, and a node runs until its crash. `sync_failure` also fails a sync of the
  directory. Both change what seeds mean. Builds speak version 2 of the driver's protocol, so upgrade a farm's workers first; older builds still run.
- A power loss never leaves a rename half done. The backlog of a long pause is no `standstill`. A history of chainkv that is too hard to check is `unsupported`.
- `RegisterClients` paces its final reads. Pass `System::last_progress` on to it, so that a slow store has time to answer them.
- The linearizability check keeps a connection's order across keys. With `--properties linearizability`, a value that nobody wrote is a failure.
- A run that depends on the order of heap addresses is caught by its own second run.
- A build sees the same processor on every machine, so code that picks its instructions at run time takes its SSE2 path.
- A slow machine gives a handler more time before it is a `spin`, whose symptom now names the function with the loop. An older `spin` finding gets a new ID.
- A saved plan records its verdict in `recorded.ending`, which older drivers refuse, so upgrade a farm's workers and users together.
- An address in a log line makes every failing seed a finding of nondeterminism, and not one in 512.
- A profile whose calm is too short to recover in is refused. `RegisterClients` takes any number of keys.
- The linearizability check proves more violations that involve pipelines or writes that were given up, where its search used to run out.
- chainkv's checks prove wrong transfers at any concurrency, where they used to say "history too hard".
- Lines from `log` and `tracing` in traces. Shell completions.
- A farm's limits on a build's memory and threads now hold while it is idle, and after its first thread has ended. The worker's systemd unit sets `MemoryMax`.
- `verify` runs all of a finding's recorded failures, and `--seeds` counts only fresh seeds. It runs seeds twice, and refuses a build of another package. Hunts recheck only their own package's findings.
- A hunt exits with 2 if an ignored failure ended over nine in ten of its seeds, or of its short runs. A seed counts under each ignored symptom that it shows. "Not reached" leaves out faults that are off.
- `--budget` and `--seconds` end shrinking too. A corpus's plans are fitted to the profile's load and to its ranges for faults. Ctrl-Z waits for a save to end.
  A hunt that SIGSTOP has frozen inside a save is continued until that save ends, if another has waited for it for 4 s.
- One finding for each symptom; `--ignore`, `--properties` and `--junit`; three verdicts from `verify`.
  A run now goes on past an unreported violation from `System::drive` too. `verify` compares the failures that a plan leaves out.
- A crash's symptom names the type of a method, and the function around a closure. Findings of earlier crashes may return as `new`.
- `--ignore` looks past a nondeterminism, and does not apply to a finding that is gone. `explain` says when a fault was withheld.
- `--patch` never writes to the real tree, and refuses a patch that would not reach the compiler, such as one of cargo's configuration.
  A build is not stale after a kill, with `build.build-dir`, or after an edit during its compilation.
- `--patch` reaches a file that a procedural macro reads, and refuses a build that reads only the original of a patched file. A patch of a file that is not compiled makes the whole workspace compile again.
- `verify` runs the failing short runs of a hunt that was given no `--seeds`. It and rechecks also run the last failures of a hunt that was killed or still runs.
  `hunt --resume` checks the seeds that were running when the hunt was stopped, even past its limit.
- `verify` also runs the failures that remained as its finding after an earlier fix, and does not take a new bug with the same symptom for an old one.
- A local hunt whose seeds pass still fails if an earlier hunt of the same build and profile has a finding that is not ignored.
- Rechecks also run the failures that remained as a finding, and take no short run for a seed. A farm's hunt rechecks its own build's findings and the state directory's.
  `--patch` is refused if a build script lists the real folder of an added file in place of the copy.
- A local hunt rechecks every open finding. A farm's is `incomplete` if it has to leave one out. A finding is not `gone` by a recheck that did not know of all its failures, or whose run an assertion ended.
- `verify` runs a recorded failure past other bugs, and is `inconclusive` if one keeps it from running to its end, or if a plan fails only outside a narrowed profile.
  A recheck reports no new symptom that needs more than the profile allows. `--save` saves only with `fixed`.
- The symptom of a bad memory access, `abort`, `exit` or endless loop ends in its site, as a panic's does. A panic's message is shown without addresses.
- With `--patch`, build scripts run again for each patch, and cannot read the originals of patched files. A small `--budget` searches on fewer jobs.
- `verify` counts only runs that show the finding's own symptom and wording, and sets a failure aside only if the old build has it too.
  It and `replay` build the finding's own package, and refuse another system. Shrinking and hardening keep to one bug.
- A panic's symptom ends in its site, so that each panic in a function is a finding. An earlier finding still replays and verifies;
  its ID stays with the panic that its plan shows, and any other that it had merged is listed anew.
- A finding stores the probes that its bug reaches, so a later bug that misses them is new. By default `verify` runs all of a finding's
  recorded failures that its limit on work allows, and says how many are left. Edits and patches of vendored packages are compiled.
- Shrinking and `verify` add no kind of fault that the profile rules out. Plans list those in `forbidden_faults`, which an earlier
  driver or farm refuses, so upgrade those before the simulator.
- A `#[test]` builds its own package with its own features, whatever `REPRISE_PACKAGE` says. `Simulation::expect_failure` and `features` are new.
- A build that came from a farm runs in the sandbox, unless `--unconfined` is given. A plan names a build only by its ID.
- Plans are saved atomically and synced. `verify --save DIR` replaces no other plan, and `--corpus DIR` harms no other file.
- A hunt exits with 0 only if it reached its goal and saw no failure that counts. One that reproduces an earlier finding exits with 1, unless
  `--ignore` or `--properties` leaves that out. One that is stopped early, by Ctrl-C or by a farm's limit on failures, exits with 2. JUnit reports agree,
  and the JSON has a `verdict`. Rechecks count against neither `--budget` nor `--seconds`. `--bisect` turns every 2 into 125.
- A farm records each failure once, however late, and reports a seed that ended in two ways as `nondeterminism`. A seed that no worker can finish
  is an `unsupported` finding, and the campaign goes on. A budget or time limit waits for the seeds of lost leases. A panic no longer ends a coordinator.
- A copy of a farm's campaign has the plan of every failing short run. A farm lists every symptom, not only 250, and stops a campaign that
  has 10,000. A hunt's JSON has `shortfall`.
- A farm fits other users' plans to a hunt's profile before it rechecks them; on a build from an earlier version it rechecks only their seeds. A hunt on a farm
  tells of earlier ones that had passed, and whose failure came late.
- Strangers' connections, corpus uploads, unread answers and large or deeply nested plans no longer stall a farm. A build cannot make its worker open a file, or use the processor while
  idle. Backtraces no longer use split debugging information. Control characters from builds and farms are printed as `\u001b`.
- A farm also takes late rechecks, confirmations and passes into account, so a finding that failed on one worker is not `gone`, and a seed that passed on one
  worker and failed on another is `nondeterminism`. Findings that an old farm recorded under a profile are rechecked only for their owner.
- A user who holds three quarters of a farm's cores gets no more seeds while another has work. One user's requests, history or plans no longer hold up
  others. A hunt with a limit finishes the seeds of a worker that was stopped, and waits for a failure that a proxy refused. `/readyz` waits for a write.
  `seeds --finding` and the dashboard list a seed under each ignored symptom that it shows.
- A hunt does not pass while a proxy blocks a living worker's failure, with whatever status or with no answer. One that passes after a worker fell silent says so, and has `silent_leases` in its JSON.
- `hunt --resume`, `report`, `seeds` and `farm cancel` refuse a campaign that has taken the name of one submitted from their state directory, as after a farm's database is restored.
- A campaign that runs across a farm's upgrade goes on ignoring its crashes, keeps their findings, and does not take an old worker's symptom for nondeterminism.
- Idle requests no longer stall a farm's other users, and a slow build [leaves them a core](../../docs/farm/design.md#sharing). The Kubernetes recipe gives coordinators a `/tmp`.
- The farm's database has layout 8, and spools have version 2, with a checksum. Both take over the previous version's files; the database cannot go back.
  Upgrade coordinators first and then workers, since an old worker does not know the task `expand`. A submission names its corpus, so an old client's hunt with a
  profile shares none.
- A finding is `gone` on one build, once every failure that any hunt recorded for it has passed there. Until then it is `undecided`, and later hunts go on
  with the rest. Gone findings are run again on later builds, and whatever fails in a recheck is reported. On a farm, one user's rechecks change nothing for another.
  `--ignore` applies only on a build that has the finding's bug, and a profile's `[report] ignore` does not fail a hunt. JSON has `gone` in `rechecks`, and
  `gone_on` in `findings`. A farm's recheck tasks have a new form, so upgrade its workers with its coordinators.
- `--seeds` with `--guided` checks those seeds too. A corpus keeps only plans that have run twice. A panic in a system's checks counts only with the whole calm.
- Every failing short run is stored, unless its symptom is ignored. A hunt stops once 100,000 have failed.
- Killing a guided search's process no longer gives a false failure of liveness.
- Failures that outlive a fix become a finding under any profile. A hunt waits neither for a stopped process nor for a locked corpus.
- Explanations that follow a key through messages and files, list what a power cut lost, and show the source.
- The three-member database loses no commit to a second failure during a failover, or to a fast clock. Its members use TLS for PostgreSQL,
  never send the administrator's password, and outlast silent connections. Patroni's port is read-only. Upgrade all three members at once.
- Incremental builds by default, and `--optimised`. `reprise tune` is gone.
- The faults `read_error` and `write_error`, settings for what a disk promises, Zipf keys, and `engine::CrashTest`.
- To move an older simulation: depend on `reprise` in place of `reprise-kit` and `reprise-test`, write `reprise::main!(System)`, and apply the renames below.
- Renamed in the API: `Dice` to `Rng` (and `dice` to `rng`, `roll` to `next_u64`), `announce!` to `emit!`,
  `Observation::Announced { fact }` to `Emitted { event }`, `Host::errand` to `spawn_io`, `Inspector::strikes` to
  `fired_faults`, and `REACHES = Reaches::Answered` to `OS_CALLS = OsCalls::Simulated`.
- Renamed in profiles: `[spells]` to `[load_windows]` and `[siege]` to `[long_fault]`. The old names still load.

**chainkv**

- A file such as `log.2027` in a data directory no longer keeps the node from booting.
- **Disk format 2.** Log files have a version and a secret key, so no stored value can pass for a batch. Directories and backups of format 1 still
  open, and a directory is upgraded at its first boot. Older programs then refuse it, so [take a backup first](../../docs/chainkv/upgrade.md).
  Data of a later format is refused with status 2, and left as it is. A log of format 1 that may be either torn or damaged is kept, and its disk does not count towards a quorum.
  A last batch that lacks only its marker is no longer cut off.
- **Protocol 8.** Stop all five nodes to upgrade, also from an unreleased build of protocol 7. Do not go back to such a build: it cannot read the records of transfer IDs. Each `recover` begins a *lineage*, which every message and log batch names, so a disk that was absent can no longer replace
  a recovered, restored or newly founded cluster. Such a node exits, and after a restart keeps its files as `superseded.*`; or it stays out, and `status` says so.
  Restored disks always wait for `recover`. `CHAINKV STATUS` has the new fields `lineage`, `other_lineages` and `doubtful_nodes`.
  The upgrade begins a lineage too, and waits for an operator if some disks seem to be from before an earlier `recover`.
  It also waits if two nodes lag by more than the log reaches. A single such node keeps its old files as `superseded.*`, and needs room for them.
- A node whose outdated data leaves no room for a snapshot deletes that data, if a chain serves or needs it, and rejoins by itself. It does not exit, so it keeps its vote.
  `serving` in a status is no longer 1 for a chain that has yet to start.
- `DBSIZE` keeps the time limit, and is exact at one instant. The first count of a large store may get `UNAVAILABLE`; try again. Other clients' scans no longer make an open connection's cursor invalid.
- A process that was replaced while it hung has no vote when it resumes. If its directory was moved away, it does not touch a new one at that path.
- A node that an interrupted `recover` left out joins the others without a second order, if it holds nothing that they lack.
- If the chain that `recover` starts loses a disk before the absent nodes have rejoined, a second `recover` is enough, and no directory need be emptied.
- A node rejoins under load even if it takes many seconds to apply a chunk, or if its rebuild must send several times as much as clients write. Writes are slowed for it.
- A disk that has given its data up, after a `recover` or to make room, is blank until it has been in a chain. If the cluster waits because three disks are blank, `status` says so.
- `recover` refuses disks of different lineages, and blank disks that hold only a copy. It says "nothing was done" only if a node refused.
- Under overload, clients whose commands time out take turns at a spare lane, so none is left out. The head logs fewer requests that nobody will wait for,
  and a read on a slow disk is cut to what fits its timeout from the first retry on.
- The simulation demands an answer to every command during faults, and recovery after any wipes that leave a copy. Its operator forces recovery in some reference seeds
  (`recover_every_ms`). It no longer demands what the plan's own delays leave no time for.
  It demands recovery from an interrupted `recover` too, for which its operator may empty a directory, and its time limits apply again once a recovery is over.
- Long replies are kept outside the sessions, so a snapshot's last message no longer grows with `lanes`, and cannot crash its sender.
- No request, and no scrape of the metrics, makes a node wait for its disk in the event loop. `chainkv_disk_free_bytes` may be a second old.
- Transfer IDs that were chosen to collide no longer slow the nodes down, even if they were used before the upgrade. They expire like any other.
- A client that sends a long pipeline before it reads no longer waits for ever. If memory is short, each remaining command gets `UNAVAILABLE`.
- Many such clients at once are held up, and not disconnected. The limit on their unread replies rises with `client_bytes`. Meanwhile other pipelines of long reads get about 4 MB/s.
- Transactions that read much bring the next checkpoint forward, so a restarted node no longer falls silent while it replays them.
- As in Redis, `MATCH [c-a]` means `[a-c]`. A client that half-closes behind its commands gets their replies. With TLS too, a connection beyond `connections_max` gets `ERR`.
  Only values count towards the 4 MiB that a command may read.
- A reused transfer ID gets `ERR` even if its new arguments were chosen to have the same hash. Each new ID takes about 12 bytes more.
- An upgrade refuses a directory in which a client has stored a key that is now reserved.
- Only the last log file stays open, so a long log no longer uses up file descriptors.
- Five replicas in a chain, with lease reads, speaking the Redis protocol, with TLS, passwords and metrics.
- No read is stale after a machine was frozen: in every mode, a read now waits for a round trip from the tail to the other members.
  To read by the lease alone, as before, put `never_frozen = true` above the first `[table]` in the file of each node whose machine is never frozen.
- A new chain waits 1.6 s for the old tail's lease after every `recover` over data. When the tail has failed, restarted or been replaced,
  that time counts from its last renewal, so losing the tail stops writes for under 2 s.
- A write that got `UNKNOWN` never takes effect after its connection's next successful command. That command waits until this is certain.
- A node that loses packets, or cannot copy the log, no longer holds up writes: a chain change goes on without it, and it stays out while the losses last.
  A member that was dropped as silent is taken back after 2 s at the earliest, or up to 16 s if that keeps happening.
- Load that fills the links between nodes no longer changes the chain or stops writes, and a rebuild is sent each chunk once. Writes are slowed while a node catches up, so that it
  rejoins under heavy load. Both are part of protocol 8.
- A node that is short of CPU is dropped sooner, since nodes compare how late their timers are (protocol 8).
- A node whose links are eight times narrower than the others' is dropped once load fills them, and rejoins when they recover. To find out, nodes send each other padding while a link is full (protocol 8).
- On a network of 12 Mbit/s or less that load fills, a node that others still hear may be silent for 4 s longer.
- A client whose writes keep timing out gets its turn sooner. Such a write is waited for 200 ms longer.
- A few long syncs with quick ones between no longer get a node dropped, unless that lasts 4 s.
- The chain also goes on without a node whose entries are lost while its heartbeats arrive, a tail whose disk is slow only to read, one end of a slow link,
  and two nodes with slow links. If two nodes are meant to be far from the other three, raise `slow_ms` on all five. Heartbeats and `Sealed` have more fields, in protocol 8.
- `TRANSFER ... ID`, `SCAN`, `DBSIZE`, `chainkv backup` and `restore`, a planned stop on SIGTERM, and an operators' password.
- `backup` asks the serving chain what a complete copy must hold, fetches what the node's files lack, and exits with 0 only then. So it needs the other
  nodes to be up. For a stopped cluster, give `backup` and `restore` the new flag `--salvage`. Earlier backups restore without it. The file `planned-stop` is no longer used.
- A planned stop waits for its clients to read their replies. It ends within 10 s, or after 5 s if no chain takes over.
- `status` exits with 1 while a node is stopping or slow.
- The replacement of a machine that hangs now joins at its new address, although the old one's connections stay open.
- Strangers can no longer stall a node with a TLS handshake, use up its descriptors, or get clients evicted. Nor can a long pipeline of `INFO` stall it.
  `connections_max` is lowered to fit the limit on open files, and a certificate may have three intermediates at most. TLS no longer offers P-384 for key exchange.
- A flood of connections no longer displaces a client in the middle of its login, even under a low limit on open files. New clients wait their turn instead.
- A password needs `[tls]`. Before you upgrade a node that has only a password, give it certificates from `chainkv init`.
- `recover` starts a cluster with no data only if all five nodes answer.
- A `restore` can be run again wherever it was interrupted, and until then `serve` exits with 2. It leaves a small file, `restored`.
- New data files, backups and their directories are readable only by their owner.
- Members sync while they forward, and a pipeline of reads and writes takes one round trip.
- A short partition no longer stops writes for 5 s, and late heartbeats of an earlier process or epoch no longer change the chain.
- Under overload the head logs the requests that can still be answered in time, and drops abandoned ones. The protocol version is 6.
