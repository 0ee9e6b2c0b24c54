# The security promises

[The audit](README.md) checked these by sending hostile requests, builds and files to real coordinators, workers, database members and the `reprise` command.

*Design* and *operating* are in `docs/farm/`, *promises* is `docs/promises.md`, and *guide* is `docs/reprise/guide.md`, all as they stood at 3b9bb35. "Implied" means that no one sentence says it.

| ID | Promise | Source | On 3b9bb35 | On 188d12eb |
|---|---|---|---|---|
| X1 | Without a token, only `/healthz` and `/readyz` tell anything. "`/metrics` needs a user's token." | operating; promises | held | held |
| X2 | "A `user` token submits campaigns, cancels its own and reads everyone's." | operating | held | held |
| X3 | "A `worker` token only takes work and reports on it." | operating | held | held |
| X4 | "An `admin` token may also cancel anything and manage tokens." | operating | held | held |
| X5 | The dashboard needs a user's token. Its cookie can change nothing. | operating | held | held |
| X6 | "It stores only hashes of tokens." None is in a log or a command line. | design; promises | held | held |
| X7 | It "refuses a revoked token within 2 seconds." | design; promises | held | held |
| X8 | "A repeated or forged batch changes nothing." | design; promises | held | held |
| X9 | Malformed requests are refused. | promises | held for bad JSON, sizes, expansion and zero bytes. See X21 and X29. | held |
| X10 | "A damaged build is refused." Each user has a quota of builds. | design; promises | held | held |
| X11 | TLS works, and trusts only the public authorities or `--farm-ca`. | operating; promises | held | held |
| X12 | A build can "open no file, make no socket and start no process." | design | held for its own calls. See X24. | held |
| X13 | "It has no capabilities, and runs as `nobody` if the worker is root." | design | held | held |
| X14 | "Only a separate process with no token reads a build's answers." | design | held. That process has the worker's user, though. | held |
| X15 | "A worker that cannot confine a build refuses to start." | design | held | held |
| X16 | "A build may use 4 GiB of address space in each process, and 300 seconds for a run." | design | held for handlers. See X24. | held |
| X17 | An explanation's "page loads nothing." A build's text cannot act in a page or in JUnit. | promises; guide | held | held |
| X18 | "Patches touch only a copy." | promises | held | held |
| X19 | "etcd answers only members." PostgreSQL and Patroni's commands need a password. | operating; promises | held. See X27. | held |
| X20 | The store: "Nothing is open to strangers. Operators' commands need their own password." | promises | held, on one node | held |
| X21 | Coordinators hold nothing. If one dies, "Workers and users go to another." | design; operating | **broken**: security-1, security-2 | held |
| X22 | "A failure dies with its worker only if the worker's disk is lost." | design; promises | **broken**: security-5 | held |
| X23 | A build of executables "is ended once it *uses* 4 GiB." | design | **broken**: security-9 | held |
| X24 | "A build, of handlers or of executables, cannot leave its sandbox." | promises | **broken**: security-3, security-17 | held |
| X25 | "Deleting or damaging the corpus costs only time." | guide; promises | **broken**: security-8 | held |
| X26 | "The list hides nothing." Earlier findings are run on each new build. | design; promises | **broken**: security-4 | held |
| X27 | etcd's ports are encrypted, and long passwords protect the rest. | operating | **broken**: security-6 | held |
| X28 | The database pauses only when a member fails. | operating; implied | **broken**: security-7 | held |
| X29 | "Forty users may hunt at once." A core goes to whoever has had least. | design; promises | **broken**: security-10, security-11, security-12, security-13, security-18 | held |
| X30 | Plans and results are data: reading them runs nothing, and writes only in the state directory. | operating; implied | **broken**: security-14, security-16, security-19 | held |
| X31 | "`deploy/` has recipes" for Kubernetes. | operating | **broken**: security-15 | held |
