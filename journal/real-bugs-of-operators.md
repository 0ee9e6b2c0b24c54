# The real bugs of operators, machines and versions, and what a hunt needed to find them

At aa1cdfea, `journal/bugs` held 92 bugs of the store, of which hunts had found 6. This entry covers those that need an operator, a second machine or another version,
those that the hunt of that time could reach, and all that lost data or answered wrongly. Which bug needs what is model-labelled.

## The list

It was fixed before any hunt. Every third row of the table of 92 was set aside, to be planted and hunted only once the tester was finished. Of this group, those are
operator-9, -13, -14 and -23, blank-member, review-80, -261, -371 and -493, and review-protocol-2. Their notes were not read for this work, except where they share a file with another's.

| Bug | Harm | Patch |
|---|---|---|
| STORE-1 | wrong | `frozen-tail-trusts-its-lease` |
| operator-1 | lost | `old-disk-erases-a-recovery` |
| operator-3 | wrong | `replaced-process-still-votes` |
| operator-6 | lost | `backup-trusts-its-lender` |
| operator-12 | wrong | `recovery-skips-the-lease-wait` |
| review-260 | wrong | `emptied-disks-serve-nothing` |
| upgrade-3 | lost | `examples/chainkv/versions/unknown-commands-are-skipped` |
| upgrade-6 | lost | `examples/chainkv/versions/unknown-batches-are-cut` |
| STORE-2 | hang | `handler-reads-what-lookups-left` |
| review-250 | hang | `recovered-chain-loses-a-disk` |
| lost-start | hang | `lost-start-splits-nodes` |
| review-70 | hang | `rollback-past-a-recovery` |
| review-81, review-100 | hang | `recovery-must-show-that-it-served`, since one rule fixed both |
| operator-10 | other | `late-order-is-called-refused` |
| operator-21 | other | `killed-restore-cannot-be-repeated` |

Three patches are equivalents. Lineages are in every message now, so operator-1's keeps them and ranks logs across them. A backup now copies from a running node, so operator-6's lets that node vouch for itself.
review-260's takes out the later fix of review-261 too, which would hide it. So a hunt may reach it by either route.

| No patch | Why |
|---|---|
| protocol-3, review-21, review-310 | They need chosen bytes. |
| review-23, review-protocol-1 | Their code is gone: `serve` refuses format 1. |
| audit-5 | It is open, and a documented wait. |
| review-130 | It is in the real host, and needs a peer's address to change. A simulated spare takes over the old address. |
| review-200 (lost) | It is in the real host, and needs a directory to be moved from under a paused process. No step runs beside a node's own process. |
