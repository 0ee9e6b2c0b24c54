# Journal

Entries are history, and are not updated. In older ones, paths, words and links to `docs/` are those of 355af21.

Why things are as they are. Each entry gives a problem, the options with their numbers, and what
failed. Its figures are those of the day; [the results](../docs/results.md) have the present ones.

## The simulator

- [Keeping luck local](luck-locality.md), so that deleting one fault leaves the rest of a run alone
- [Where a seed puts its faults](fault-episodes.md)
- [Pausing a handler that cannot be paused](pauses-inside-handlers.md)
- [Catching a leak, and saying where it is](locating-leaks.md)
- [Answering reaches for entropy and the time](answered-reaches.md)
- [Handlers that were blamed for what the simulator did](doubting-handlers.md)
- [Playing the kernel for an unmodified program](playing-the-kernel.md): preemption, deadlocks, shared mappings, and a missed speed target
- [Executables in the same world as handlers](executables-in-one-world.md): TCP, directories, and builds that hold their programs
- [Rates, resources and I/O errors](rates-and-resources.md)
- [Machines apart from nodes, and operators](machines-and-operators.md)
- [Faults count from readiness, and a slow recovery gets a longer calm](readiness.md)
- [Executables get a disk that writes whole sectors](whole-sectors.md)
- [A hang needs evidence, and CPU time is none](hangs-by-evidence.md)
- [Patches that are safe when the rewriter has guessed wrong](patches-that-are-safe-when-wrong.md)
- [Address hints and broadcast: gaps for which the program was blamed](address-hints.md)
- [Addresses outside a process's slot](addresses-beyond-the-slot.md)
- [Shared memory between simulated processes](shared-memory-of-executables.md)
- [io_uring on the kernel's own threads](io-uring-workers.md)
- [One x86 decoder](one-x86-decoder.md)
- [Running servers as installed](running-as-installed.md)
- [A shared folder lies on one node's disk](shared-folders.md)
- [Running other people's harnesses as written](real-harnesses.md): compose, Kubernetes, addresses and 32 machines
- [A ready-made S3](ready-made-s3.md)
- [AddressSanitizer in one address space](address-sanitizer.md)
- [Hooks in executables](hooks-in-executables.md), [patches and bases of them](patching-executables.md), [stories in files](stories-in-files.md), [a tutorial on the tokio ledger](ledger-tutorial.md), [two bugs of the clean ledger](two-bugs-of-the-clean-ledger.md), and [reading its explanations blind](reading-explanations-blind.md)
- [Explaining what the servers did](explaining-executables.md), and [what a shrink of them paid for](shrinking-executables.md)
- [Stopping a thread between any two accesses](stopping-between-accesses.md), and [at one site](stalls-at-sites.md)
- [The first core-seconds of a hunt of executables](the-first-core-seconds.md)
- [Aiming a short hunt of executables](aiming-a-short-hunt.md)
- [Comparing random calls with real Linux](random-calls.md)
- [Small savings in runs of executables](cheaper-executables.md)
- [Quiet periods](quiet-periods.md), [roles](roles-of-executables.md) and [steered choices](steered-workloads.md)
- [Running Antithesis's tests unchanged](antithesis-tests.md)
- [Stories that ask and wait](live-stories.md)
- [An empty loop is a hang](empty-loops.md)
- [Finding chainkv's bugs through its executable alone](bugs-through-the-executable.md)
- [Processes that need the same addresses](taking-turns.md)
- [Paying for a program once](rewriting-when-packing.md)
- [Generated code that cannot run where it is](linked-copies.md)
- [Installed files that a build leaves out](files-left-out.md)
- [Services that wait for others](compose-dependencies.md)
- [SIGKILL after SIGTERM](sigterm-then-sigkill.md)
- [Snapshots of executables](snapshots-of-executables.md)

## The cost of a seed

- [The baseline](baseline.md): its hash, speed and zoo table
- [What an event costs](simulator-speed.md)
- [Where a reference seed's operations come from](reference-load.md)
- [How builds are compiled, and what they allocate with](build-profile-and-allocator.md)
- [Cheaper seeds](cheaper-seeds.md), step by step, and the bar that was missed
- [What bounds the cost of a seed](what-bounds-a-seed.md): a second pass, layer by layer
- [Letting counts guide the compiler](tuning.md)
- [Optimising builds by saved counts](compiler-counts.md)
- [From an edit to a checked seed](rebuilds.md)
- [A build must follow contents, not dates](stale-builds.md)
- [The seed that took 300 MiB](offer-storm.md)
- [What the new faults and the LSM tree cost](costs-of-new-faults-and-engine.md)
- [Tracing a patched compilation](tracing-patched-builds.md)
- [Incremental builds, and no more profile-guided optimisation](incremental-builds.md)
- [Cheaper short runs, and what a reference seed costs now](cheaper-short-runs.md)
- [What a hunt of executables costs](cost-of-executables.md)
- [Fewer restarts of a run](fewer-restarts.md)
- [Small savings in a run](small-savings-in-a-run.md)
- [Compiling less before the first hunt](a-quick-start.md)

## Hunting

- [Sharing cores between searching and shrinking](hunt-scheduling.md)
- [What a hunt writes down, and when](campaign-record.md)
- [Finding deep bugs](guided-search.md)
- [Bugs of many steps](multi-step-bugs.md)
- [Dividing a cluster](divided-clusters.md)
- [One hunt, and a corpus that outlasts it](corpus.md)
- [Specialists](specialists.md): finding bugs with only the checks that a client can make
- [What the search costs on 30 held-out bugs](held-out-bugs.md)
- [A campaign's own runs decide its verdict](rechecks-as-work.md)
- [A new benchmark for the search](search-benchmark.md)
- [Ignoring a bug, and not its symptom](ignoring-a-bug.md)
- [Judging a change against its base](gate.md)
- [Receipts: why a failing run does not count](receipts.md)
- [Learning a base's bugs once](learning-a-base-once.md), and [judging the gate's 28 cases](judging-the-28-cases.md)
- [The build of a commit](the-build-of-a-commit.md), which stands for it as a base
- [Line coverage](line-coverage.md)
- [Proving old bugs, and what a long hunt on the clean store found](proving-old-bugs.md)
- [Do more machines find a bug sooner?](waiting-for-the-first-finding.md)
- [Forcing coincidences](forcing-coincidences.md)
- [Spending by yield](spending-by-yield.md)
- [The real bugs of operators, machines and versions, and what a hunt needed to find them](real-bugs-of-operators.md)
- [The real outages and slowdowns, in the zoo](real-bugs-of-service.md)
- [Declaring the store's open bugs](declaring-the-stores-bugs.md)
- [Regroupings, held steps and blackouts](regroupings-and-held-steps.md)
- [Precedents and abstract states](precedents-and-states.md)
- [Sequels and twists](sequels-and-twists.md), and other ways to make a plan
- [Where a hunt's time goes](where-a-hunts-time-goes.md), and whether other shares would find more
- [Wide and long hunts](wide-and-long-hunts.md)
- [Sharing features between cores](sharing-features.md), and what else a hunt no longer repeats
- [Reporting what a hunt left out](gaps.md)
- [Interrupting each step of a runbook](interrupted-steps.md)
- [Reaching a system's limits](reaching-limits.md)
- [The opening of a wide hunt](the-opening-of-a-wide-hunt.md)
- [Evidence for declared bugs](evidence-for-declared-bugs.md)
- [All 92 real bugs of the store, and what it took to bring more back](real-bugs.md)
- [A bug of one seed in millions](one-seed-in-millions.md)
- [Bugs planted in merging, the manifest and the copy](planting-bugs-in-the-engine.md)

## From a failure to a fix

- [Shrinking](shrinking.md) without changing bugs on the way
- [Grouping](grouping-by-cause.md): split on contradiction, merge on experiment
- [Finding a rare bug inside a flood with its very symptom](laws-of-a-flood.md)
- [When one bug has several symptoms](symptoms-of-one-bug.md)
- [One finding for each symptom](one-finding-for-each-symptom.md), which replaced the three above
- [Telling a story from a trace](telling-a-story.md)
- [Verifying a fix](verifying-a-fix.md) with variations bred on the old build
- [Telling a fix from a looser check, and from a window that has moved](changed-checks.md)
- [`fixed` follows from the results of recorded failures](fixed-is-a-query.md)
- [Fixed, not fixed or inconclusive](three-verdicts.md)
- [Shrinking plans that survive no plain removal](shrinking-stubborn-plans.md)
- [Shrinking on many cores](parallel-triage.md)
- [Naming the function around a line](naming-functions.md)
- [Looking inside a failed system of executables](looking-inside-executables.md)
- [Explanations that follow the data](following-the-data.md)
- [Explaining sooner](explaining-sooner.md)

## Checks, and whether they can fail

- [Checking linearizability with hundreds of operations in flight](linearizability-checker.md)
- [Judging durability and leases without the store's word](checks-from-disks-and-wire.md)
- [Planting leaks and bugs](planting-leaks-and-bugs.md)
- [Thirteen bugs written without reading the fault generator](zoo-bugs-written-blind.md)
- [What mechanical mutants showed](mutants.md)
- [Checking more than linearizability](history-checks.md), and [seeing behind an ignored anomaly](behind-ignored-cycles.md)
- [Final commands, and the user's own checker](final-commands.md)
- [A client's exit and an uncaught exception are findings](exits-and-exceptions.md)
- [An assertion that is never hit is no pass](unreached-assertions.md)
- [Checks that state promises, and a deadline that follows progress](checks-that-state-promises.md)
- [Reviewing the checks that changed](reviewing-the-changed-checks.md), and fourteen harmless edits
- [One check of service during faults](service-during-faults.md)
- [False alarms after recoveries](false-alarms-after-recoveries.md)
- [Steps that never succeed](steps-that-never-succeed.md)
- [Making the history checks exact](exact-history-checks.md)
- [Why the clean store failed hunts](cleaning-the-store.md)
- [What a million seeds found in it](explaining-the-clean-hunts.md)
- [Two failures that nobody had traced](two-untraced-failures.md)

## Other teams' systems

- [Input that is not acted on](input-that-is-not-acted-on.md), [proof of success](proof-of-success.md) and [doubted failures](doubted-failures.md)
- [Ready-made clients](ready-made-clients.md), [the pace of a run](pace.md) and [crashes in dependencies](crashes-in-dependencies.md)
- [Twelve known bugs of etcd and HashiCorp Raft](twelve-outside-bugs.md)
- [What a second system taught](second-system.md)
- [A first system, from the documents alone](a-newcomers-first-system.md)
- [Simulations as tests, and other people's log lines](tests-and-logging.md)
- [Hunting published storage engines](published-engines.md)
- [Promises checked on real servers](real-servers-checked.md)

## The farm

- [Where a hunt's time goes on a thousand workers](where-the-time-goes.md)
- [One writer at a time, and what a late report is worth](farm-record.md)
- [A coordinator under 2,000 failing workers](farm-under-load.md)
- [Getting ready for a thousand workers](a-thousand-workers.md), and a lock that a network filled
- [The shape of a worker](farm-worker.md)
- [Confining an uploaded build](farm-sandbox.md)
- [The dashboard](dashboard.md)
- [Database failover, and disks that cannot be trusted](database-failover.md)
- [Results are facts, and leases only share out work](results-are-facts.md)
- [What the farm trusted PostgreSQL with, and where it sent clear text](trusting-postgresql.md)
- [Cores that stay with one search](cores-that-stay.md)
- [Taking turns](taking-turns.md), with ten users for each core
- [A hunt that never ends](a-hunt-that-never-ends.md)
- [Workers check that the database remembered](checking-that-the-database-remembered.md)
- [A coordinator that computes is not frozen](a-busy-coordinator.md)
- [A lock for each campaign, and none for scheduling](locks-by-campaign.md)
- [Builds and corpora as chunks](builds-as-chunks.md)
- [Triage borrows the farm's cores](borrowing-cores.md)
- [One row for each finding on each branch](following-branches.md)
- [A gate is one job](a-gate-is-one-job.md)
- [A page for each commit](a-page-for-each-commit.md)
- [Two copies of a database, and one store](copies-of-a-database.md)
- [Rehearsing the large runs](rehearsing-the-large-runs.md)
- [The large runs](the-large-runs.md)

## The store's design

- [One change of format for a whole round](format-5.md)
- [One rule for a restart of all five: the roll](the-roll.md)
- [Only a prefix is overwritten](only-a-prefix-is-overwritten.md)
- [The store's shape](store-shape.md): what was changed from the starting protocol
- [Dropping is safe, and was wrong three times](store-bugs-and-back-pressure.md)
- [Skew is confirmed between every two members](pairwise-skew.md)
- [Page checksums below redb](page-checksums.md)
- [Rejoining under load](rejoining-under-load.md), and where it fails
- [When checkpoints cannot keep up](overload.md): slow down, drop a straggler, or wait
- [Slow disks are not stuck disks](slow-disks.md)
- [An LSM tree in place of redb](lsm-engine.md)
- [A rebuild that copies tables](rebuild-by-copying-tables.md), the online backup and the scrub
- [An ID for every write](ids-for-every-write.md)
- [Drained output, and how a connection ends](ending-a-connection.md)
- [The store says when it waits, and one command ends every split](waits-for-a-person.md)
- [A voter writes its batch again when the disk is full](full-log-is-written-again.md)
- [Format 1 is converted offline](format-1-is-converted-offline.md)
- [Replacing certificates and passwords](replacing-credentials.md)
- [Deadlines at the head](deadlines-at-the-head.md): abandoned requests, a small window, and a busy lane
- [A proposer that waited, and heartbeats that came too late](stale-reports.md)
- [A node that loses packets](a-lossy-node.md), and three rules that did not help

## The store on real machines

- [The real host, and a cluster on one machine](real-host.md)
- [Strangers, floods and what clients can cost](strangers-and-overload.md)
- [Checkpoints and reads on 3 GiB](large-checkpoints.md)
- [Several keys to a page](sorted-runs.md): sorted runs inside redb, and simulated reads that take time
- [Keeping the event loop off the disk](off-the-loop.md)
- [A snapshot that follows the checkpoints](moving-snapshots.md)
- [Every ID is kept for good](ids-for-good.md)
- [Transfers that can be retried](transfer-ids.md), and scans, backups and planned stops
- [One sync and one round trip for a pipeline](mixed-pipelines.md)
- [Checking every operation of a load test](checking-the-whole-load.md)
- [A snapshot that resumes from any peer](resumable-snapshots.md)
- [Judging a node by comparison with the others](judging-health.md): slow disks and links, overload and cold reads
- [One race for health](one-race-for-health.md): failover in 0.15 s, probes that all nodes run alike, and counting lost messages
- [Trials of links](trials-of-links.md): five causes behind the failures of hunts of the clean store, and one mean for slow, erratic and lossy links
- [The store on five machines](five-machines.md): 60,000 operations a second, failover and power cuts
- [Twenty times as much data as memory](twenty-times-memory.md)
- [A copy gives way to clients](a-copy-gives-way.md)
- [Reading a write's keys once](reading-once.md), and merging on four cores
- [A small node's memory](a-small-nodes-memory.md): over half of it was free, and a slow disk cost a thread for each read
- [Hunting the final store](hunting-the-final-store.md): five mistakes planted in reading once, and what hunts of the clean store still find
- [The slowest requests](the-slowest-requests.md)

## The code and its tests
- [Tiers of tests](tiers-of-tests.md)
- [One acceptance suite, and all of it in CI](one-acceptance-suite.md)
- [Tests that race](tests-that-race.md), and a lock that outlived its process
- [Unsteady tests, and stale proofs](unsteady-tests-and-stale-proofs.md): repeats, three salts, and the zoo after quicker failover
- [Ordinary names in the driver and the farm](names-in-the-driver-and-farm.md)
- [Renaming the simulator and the store without changing a run](ordinary-terms-in-the-simulator.md), and fault kinds as an enum
- [Three changes by a new contributor](first-contributions.md), and what was in the way
- [A fault, a check and a command, from the documents](second-contributions.md)
- [Fewer crates, and shorter documents](fewer-crates.md)
- [A shorter manual](a-shorter-manual.md), and then [a manual by task](a-manual-by-task.md), with real output
- [Moving the checks of upgrades into the Rust tests](moving-the-upgrade-checks.md)
- [Moving the store's audit there too](moving-the-store-audit.md)
- [Installing without a checkout](installing-without-a-checkout.md)
- [Lines and words, before and after](lines-and-words.md)

## Audits

Their reviewers and readers were models, so their judgements are model-labelled.

- [The list of promises, and which held](audit/README.md); the [results](audit/results.md) and [changes](audit/changes.md) up to then
- [Auditing the finished build](auditing-the-frozen-build.md)
- [Auditing the store from outside](outside-audit.md)
- [Auditing every promise](auditing-every-promise.md), the tester's above all
- [Auditing the tester's new features from outside](auditing-the-tester-again.md)
- [The store's fault check, after its last fix](store-fault-check.md)
- [Auditing the farm from outside](farm-audit.md)
- [Checking rebuilds, backups and the scrub from outside](checking-copies.md)
- [Checking the redesigned farm](checking-the-redesigned-farm.md)
- [Checking the store, and its changed checks, from outside](checking-the-store-again.md)
- [Checking every promise of the store and the farm](checking-the-promises-afresh.md), and the earlier reproductions
- The last checks of [the store](checking-the-finished-store.md), [the farm](checking-the-farm-again.md) and [the tester](checking-declarations-and-the-gate.md)
- [Running the outside cases of executables again](rerunning-the-outside-cases.md)
- [The final measurements](final-measurements.md)

## Single bugs

Each bug that [the audit](audit/README.md) found, and that has been fixed, has a file in [`bugs/`](bugs): how it showed, its cause, the fix, its test, its cost,
and what a review tried against the fix. A bug with several IDs has one file, which names them all. The files `review-*` are bugs that those reviews found,
and `check-*` bugs in the checks themselves. [One page](bugs/early-bugs.md) lists those from before the audit. Some fixes hid older planted bugs; see [how those are guarded again](guards-that-new-rules-had-weakened.md).
[One table](bugs/accounts.md) says what became of each bug that later checks from outside found.
The findings in other people's software were [run again on the corrected simulator](findings-on-the-corrected-simulator.md).
