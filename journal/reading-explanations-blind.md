# Naming the faulty function from an explanation

## The problem

An explanation is good if someone who has not seen the bug can name the faulty function from it. Nobody had tried that on executables.

## The trial

For each patch in the ledger's zoo, a failing run's `explain` and `replay --logs` were saved under a number. Two readers, both models, had those and the unpatched source. The marks are model-labelled.

**Neither reader was fully blind.** The first had read the tutorial, an example of a stale read, and a message about openraft's error. The second had seen the names of the patches. The source's comments point at three of the bugs.

| Patch | Faulty function | First reader | Second reader | Did `explain` suffice? |
|---|---|---|---|---|
| `restarted-leader` | `save_committed` | Right | Right | Yes |
| `redb-default-format` | `Store::open` | Right | | Yes |
| `resize-not-synced` | `set_len` | | Right | Yes |
| `leader-reads-locally` | `balances` | Right | Right | Yes |
| `retry-has-new-id` | `propose_again` | Right | | Only by the site's name. It followed an innocent transfer. |
| `append-not-durable` | `append` | Right | Right | **No, it misled both.** It followed an innocent transfer. |
| `snapshot-forgets-retries` | `install_snapshot` | | Right, as one of two | No. The snapshot shows only in the logs. |
| `snapshot-to-closed-stream` | openraft's core | Named the library and its error | | Nearly. The last words were cut from the screen. |

## What changed

**The wrong transfer.** A wrong balance listed the account's latest transfers, and the explanation followed whichever it ranked first. Both readers worked out the difference themselves, and looked for a transfer of that amount.
The check now does so. If the loss or the repetition of exactly one of the account's last 16 transfers explains the balance, the evidence names that one alone, and the explanation follows it.
The sentence goes into the evidence and not the summary, since findings are told apart by their summaries' words. With several candidates the evidence is as before, since a guess would mislead again.
The second reader had this for `snapshot-forgets-retries` only.

**Last words.** An exit quoted eight lines, and the screen shows the first six. It now quotes six.

## What is left

- The history of a transfer does not say that a snapshot carried it, or failed to.
- A stale read after a restart does not show that the node had applied the transfer before.
