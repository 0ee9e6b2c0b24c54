# A hunt that never ends

## The problem

A standing hunt recorded every failing short run with its plan, and stopped at 100,000. One open bug of the Raft example fails 4.9 runs for each core-second, so a large farm got there in minutes, and then idled until the next commit.

## Options

| Option | Outcome |
|---|---|
| Start another campaign whenever one is full | Rejected on paper. At the 10,000 failures a second that a farm records, the database would grow by tens of gigabytes a day, and the limit on floods would still leave most cores idle. |
| Have the hunt ignore each bug that it has found | Rejected on paper. An ignored finding does not fail a hunt, and its filter is a guess about which failures are that bug. |
| Each core keeps its own sample, as it does of ignored failures | Rejected on paper. Each new process starts from nothing, so the rows grow with the farm and with time. |
| **The campaign counts each symptom's rows, and tells each lease what share to send** | Chosen. |

## The rule

The first 256 failing short runs of a failure type are recorded. Then one in eight is, and the share halves with each 32 rows, down to one in a million. A billion failures take fewer than 2,000 rows. The rest are counted, as `guided_failures_unrecorded`.
A failure is left out only if its symptom is already a finding of this campaign, so no verdict changes. A second bug with the same words may be missed until the first is fixed, and the next commit's hunt starts afresh.

Reference seeds are never sampled. If a million fail, the campaign ends as before, and a second goes on with short runs alone.

## A trial

The Raft example with `vote-not-saved` was followed with `--guided` on three cores, once. It recorded 293 failing short runs in its first 72 core-seconds, and 63 in the next 155, while the database stayed at 11 MB. A large farm was not tried.
