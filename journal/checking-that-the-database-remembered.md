# Checking that the database remembered

## The problem

A failover could lose acknowledged failures in four ways, each with a pinned test. An asynchronous standby behind one address was away. A role without `pg_read_all_stats` took an archiver for a standby, or a standby of the old primary for one of the new. A coordinator reached only the old primary.
Each earlier fix had made the coordinator guess better whether a commit was safe, from the names of senders, the start times of servers and places in the log. No guess can be right, since a standby that is away looks like none.

## Options

| Option | Outcome |
|---|---|
| More rules for telling receivers apart | Rejected: the four cases give the same answers as safe set-ups do. |
| Workers send everything again whenever the server's start time changes | Rejected on paper. It needs no row, but each plain restart would bring a day's failures, and a SQLite file that is copied back has no start time. |
| A counter for each worker | Rejected on paper. After a failover, the worker's other requests raise it to the old value again. |
| One mark, written in a later transaction than the failure | Rejected on paper. An exchange has three transactions, and a failover between two would go unseen. |
| **A mark in the failure's own transaction, and successors that stand for earlier ones** | Chosen. |

## The design

A database loses only its latest commits. So if it has a row, it has all that was committed with that row, or was read before it.

- A transaction that records failures adds one row to `marks`, however many workers it serves. One that records only passes adds none.
- The worker renames each file into `acknowledged/MARK/`. The folders are all the state, so a kill loses nothing, and an heir takes them over with the spool.
- Each exchange shows the marks. If there are several, the transaction that reads them writes a successor, and the worker renames its folders. So an exchange shows one or two, and rows can be deleted after an hour.
- An exchange with a forgotten mark is not served at all. Otherwise it could end the lease, and the campaign could pass before the failures were back.
- A failover also loses leases. So a failure carries its lease's terms, with the campaign's nonce, and the coordinator puts the lease back as a closed one.
- Passes need nothing. Their seeds are still leased or unissued in the database that has lost them.

With a loss made good afterwards, the guesses could go: `following.rs`, proxies, hidden senders and closed standbys, about 190 lines. A standby now counts only on evidence, which takes `pg_read_all_stats`. That is required only for a URL of several hosts, since nothing was guessed behind one address.

## What it costs, and what is left

One more row for each transaction with failures, one lookup for each batch of exchanges, and two renames for each failure in place of one deletion. A worker that is off for over an hour sends its copies again, since their marks have expired.
A failure is still lost if the database loses it and its worker never returns with its disk. A seed is then run again, but a short run has to be found again. A failure of a lost campaign stays in the spool, since nobody could ask the farm for it.

## Late failures without builds

The farm keeps a silent worker's build for 90 days. Keeping it for good would let one lost laptop fill the store. The worker has the build anyway, so its cache spares the builds of the spool's failures, and the acknowledgement asks for one that is missing. A worker's token can upload only a build that a campaign has failures of, and whose hash is right.
