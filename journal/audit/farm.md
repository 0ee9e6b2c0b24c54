# The farm's promises

[The audit](README.md) checked these on real workers and coordinators: in a scripted scenario for each case, and under load and faults on SQLite, on one PostgreSQL server, and on the three members of `deploy/database`.

The sources are the brief, `docs/farm/design.md`, `docs/farm/operating.md` and `docs/promises.md`, as they stood at 3b9bb35.

## The main promise

| ID | Promise | Source | On 3b9bb35 | On 188d12eb |
|---|---|---|---|---|
| F1 | No failing seed is lost, although machines may crash at any time. | brief; design.md; promises.md | **broken**: FARM-3, FARM-5, FARM-9, FARM-10 | held |
| F2 | Each seed's result is recorded at most once. | brief; design.md; promises.md | **broken**: FARM-2 | held |
| F3 | No acknowledged result or failing short run is lost, invented or issued again, whatever fails: worker, coordinator, network or database member. A coordinator answers only after its commit. | promises.md; design.md | **broken**: FARM-13, FARM-25 | held |
| F4 | Killing, pausing, cutting off or restarting a node may cost time, but never a right answer: no hunt hangs, and no process gives up. | the rules | **broken**: FARM-1, FARM-3, FARM-27 | held |
| F5 | A node that comes back with an old or empty disk catches up before it answers. (For the SQLite default, the least that this asks is no wrong answer.) | the rules | **broken**: FARM-9 | held |
| F6 | Failure floods are deduplicated, shrunk and stored: one bug may fail 50,000 seeds, and a rare one beside it gets its own finding. | brief; promises.md | held | held; 318 s of its 400, on the overloaded machine |
| F7 | Statistics stay exact. | promises.md | held | **broken** by the same three summaries as F24; their statistics were exact |

## Leases and workers

| ID | Promise | Source | On 3b9bb35 | On 188d12eb |
|---|---|---|---|---|
| F8 | A batch counts only if its lease is open, is that worker's, and expects that number. A repeated or forged batch changes nothing. | design.md | held | held |
| F9 | A worker that is silent for 20 s loses its lease. Its reported results are kept, and its other seeds are issued again. | design.md; operating.md | **broken**: FARM-5 | held |
| F10 | A worker syncs each failure to its disk before sending it, and sends it again after a restart. | design.md | **broken**: FARM-15, FARM-18 | held |
| F11 | A failure dies with its worker only if the worker's disk is lost before any coordinator has heard of it. | design.md | **broken**: FARM-15, FARM-19 | held |
| F12 | A failure that arrives late is still recorded, even in a cancelled campaign or under a new token. | design.md; promises.md | **broken**: FARM-13, FARM-25 | held |
| F13 | If a late failure's seed has passed meanwhile, that is a `nondeterminism` finding. | design.md | **broken**: FARM-14 | held |
| F14 | A failing short run that is sent is recorded once. Beyond 16 of one symptom on a core, the rest are sampled and counted. | design.md | held | held |
| F15 | A worker keeps working when its disk is full or damaged, and when no coordinator answers. | operating.md | **broken**: FARM-10, FARM-16, FARM-23 | held |
| F16 | On SIGTERM a worker returns its work within 8 s. | operating.md | held | held |
| F17 | A run that takes over 300 s on every worker ends its campaign, with an error that names the seed. | design.md | **broken**: FARM-3, FARM-6 | held |

## Findings and tasks

| ID | Promise | Source | On 3b9bb35 | On 188d12eb |
|---|---|---|---|---|
| F18 | Each failure is in a finding: one for each symptom, of which one failure is shrunk. | brief; design.md | **broken**: FARM-8 | held |
| F19 | Each shrunk plan is replayed again, and each finding's page is drawn. | design.md | held | held |
| F20 | Up to one pass in 200 is repeated on another machine. A difference is a finding that shows both traces. | design.md | **broken**: FARM-13 | held |
| F21 | Earlier findings are run on the new build, as in a local hunt. | design.md | **broken**: FARM-11, FARM-12 | held |
| F22 | A campaign stops at a million failures, and the hunt's answer says truly how it ended. | design.md; operating.md | **broken**: FARM-24 | held |
| F23 | `farm audit` checks from the rows that each seed has exactly one result. | design.md; operating.md | held | held |

## Using a farm

| ID | Promise | Source | On 3b9bb35 | On 188d12eb |
|---|---|---|---|---|
| F24 | `hunt --farm` behaves like a local hunt, with the same summary, JSON and exit status. | operating.md; promises.md | **broken**: FARM-3, FARM-4, FARM-7, FARM-11 | **broken** under load on PostgreSQL: three campaigns of 17 checked every seed, and then ended with an error (audit-4). The corrected check held, with 45 defects |
| F25 | When a campaign ends, its results and build are copied, so `explain`, `replay` and `verify` work without the farm. | operating.md; promises.md | **broken**: FARM-17 | held |
| F26 | A repeated submission is harmless. | promises.md | held | held |
| F27 | A cancelled campaign keeps its results, and gets no more seeds. | operating.md; promises.md | held | held |
| F28 | Ctrl-C stops a campaign that this command submitted. If the user's machine dies, the campaign goes on, and can be followed and copied. | operating.md | held | held |
| F29 | A hunt switches to a coordinator that answers, and waits half an hour if none does. | operating.md | **broken**: FARM-26 | held |
| F30 | `--budget` counts CPU time over the whole farm. `--corpus` saves the farm's corpus. | operating.md | held | held |
| F31 | A free core goes to the user who has had the least CPU time. Background campaigns come last. | design.md | held | held |
| F32 | Forty users may hunt at once. | brief; promises.md | held | held |
| F33 | Each user may store 1 GiB of builds. A build is deleted a week after its last use, unless a finding needs it. | design.md; promises.md | **broken**: FARM-22 | held, by the corrected check (audit-3) |

## Running a farm

| ID | Promise | Source | On 3b9bb35 | On 188d12eb |
|---|---|---|---|---|
| F34 | Coordinators hold no state: if one dies, workers and users go to another. PostgreSQL disconnects one that freezes with the lock. | design.md; operating.md | held | held |
| F35 | `farm up` restarts what dies, and survives a full disk. | promises.md | held | held |
| F36 | A commit waits for a standby. A member that returns with any disk copies the database before it can lead. A primary that dies, is cut off or is full is replaced. | operating.md | held | held |
| F37 | A canary runs every ten minutes. `/healthz` says that a coordinator runs, and `/readyz` that it has written in the last 5 s. | operating.md | held | held |
| F38 | A revoked token is refused within 2 s. | design.md | held | held |
| F39 | A database of another version is refused, and left unchanged. | its error message | held | held |

## Stronger promises that were weakened after a failing run

| ID | Promise | Source | On 3b9bb35 | On 188d12eb |
|---|---|---|---|---|
| F40 | Every failing short run is sent at once with its plan, and recorded once. | design.md before 597b92b; still in promises.md | **broken**: FARM-21 | held |
| F41 | A run over a worker's limit is one result, and every other seed still gets its own. | promises.md ("A crash or hang is one seed's result"); design.md before 4851627; the journal | **broken**: FARM-6 | held |
| F42 | There is one finding for each symptom, however many there are. | design.md before 4851627 | **broken**: FARM-20 | held |
| F43 | A killed worker loses only work that will be done again. The next worker on its state directory sends the spool. | docs/farm.md before fa96c71; design.md before 597b92b | **broken**: FARM-5, FARM-15, FARM-19 | held |
| F44 | All workers and users share one corpus, however many profiles there are. (Now: the latest 64.) | operating.md before 4851627 | not checked; by reading, the 65th is dropped, which costs only time | held, after hunts with 70 other profiles |
| F45 | `/readyz` says that the coordinator can write. (Now: that it wrote in the last 5 s.) | operating.md before 4851627 | not checked; by reading, it lags by 5 s | held |

## Outside the farm's first check

| ID | Promise | Source | On 3b9bb35 | On 188d12eb |
|---|---|---|---|---|
| F46 | The sandbox, its limits on memory, roles, hashed tokens, malformed requests and TLS. | design.md; operating.md; promises.md | not checked: see [security](security.md) | held: see X1 to X16 in [security](security.md) |
| F47 | `farm up` and a worker's spool survive a power cut. | promises.md; design.md | not checked: kills here do not drop unsynced writes | held: eight power cuts of `farm up` and five of a worker, on ext4 |
| F48 | The corpus loses at most its last 20 s, and is shared unless a hunt is `--isolated`. | design.md; promises.md | not checked | held |
| F49 | A new campaign's first seed, and then tasks, go before other work. Nothing is pre-empted. A lease is about 4 s of work. | design.md | not checked | held; a lease took 3.3 s |
| F50 | A failover takes 20 to 80 s, and a silent standby holds commits for about 9 s. Two or three members down at once serve nothing. | operating.md | not checked | held: three failovers took 21 to 28 s, and a silent standby held commits for 9.5 s. One member alone served nothing for 60 s |
| F51 | The farm scales to 1,000 workers, and a large farm calls less often and loses nothing. | brief; promises.md | not checked | not checked: it needs 1,000 cores |
| F52 | The recipes for Slurm, Prometheus, Kubernetes and systemd work. The dashboard and an alert show a failed canary. | operating.md | not checked | not checked: the recipes were not run. The dashboard, and the metric that the alert reads, showed a failed canary |
