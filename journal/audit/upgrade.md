# Promises about upgrades, power cuts and outages of the farm's database

[The audit](README.md) checked these on three real database members under load, on data that older versions of `chainkv` wrote, and by cutting the power of ext4 disks.
The sources are as they stood at 3b9bb35.

| ID | Promise | Source | On 3b9bb35 | On 188d12eb |
|---|---|---|---|---|
| U1 | The recipe's own check passes (docs/promises.md). | docs/promises.md | held: 19 of 19, no commit lost; 10 min 37 s on four overloaded cores | held: 22 of 22, no commit lost |
| U2 | "Two or three are down at once: start all three, even one with an empty disk" (docs/farm/operating.md), with no failover under way. | docs/farm/operating.md | held: 9 of 9 stories, once each; 0 of 200,384 commits lost; commits resumed in 11 to 52 s | held: 9 of 9 stories, once each; 0 of 161,954 commits lost |
| U3 | The same, during a failover. | docs/farm/operating.md | **broken**: upgrade-1 | held: 0 of 37,228 commits lost in two scenarios |
| U4 | A member that returns "with any disk or none" does no harm. | docs/farm/operating.md | held with right clocks; **broken** with a wrong one: upgrade-2 | held, also with a fast clock |
| U5 | An upgrade by the documented steps keeps every key and transfer ID (docs/chainkv/operating.md). | docs/chainkv/operating.md | held from 7087121 and 355af21, with and without TLS, also after two nodes were rebuilt; **broken** for keys that are now reserved: upgrade-4 | held from 7087121, 355af21 and 3b9bb35, with and without TLS; a directory with a key that is now reserved is refused |
| U6 | An old backup restores, and serves for a downgrade. | docs/chainkv/operating.md | held: a backup by 7087121 restores with both programs. 355af21 has no `backup`; the new program's backup of its directory restores with the new program | held; the new program's backup of a 355af21 directory needs `--salvage` |
| U7 | An older program on one node's newer directory does no harm. | docs/chainkv/operating.md | held for both: it runs, is ignored by its peers, and changes no file | held for both |
| U8 | The same on all five. | docs/chainkv/operating.md | held for 7087121, which has the same format; **broken** for 355af21: upgrade-3 | held for both |
| U9 | A later disk format is refused unharmed. | implied | held if the checkpoint has a higher `DISK_VERSION` or engine `VERSION`; **broken** if only the log is newer: upgrade-6 | held if only the log is newer; a newer checkpoint was not tried |
| U10 | A `backup` or `restore` that exited with 0 survives a power cut. One that was cut short never passes for whole. | implied | held: 160 cuts on ext4, 80 after exit 0 and 80 before | held: 300 cuts on ext4, of salvaged copies and of backups that a chain completed |
| U11 | "A failure dies with its worker only if the worker's disk is lost" (docs/farm/design.md). | docs/farm/design.md | **broken**: upgrade-5 | held |
