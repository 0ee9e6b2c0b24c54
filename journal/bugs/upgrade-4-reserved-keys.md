# upgrade-4: an old key that is now reserved crashed all five nodes

Found by the audit of 3b9bb35, in its check of upgrades and outages.

## How it showed
An early version accepted the key `\xffchainkv:`. After an upgrade it could not be read, and the first transfer with an ID ended every node, again at each restart.

## Cause
The prefix was reserved with no check of existing data, and the records of transfers were decoded with `expect`.

## Fix
The upgrade from format 1 reads every reserved key, and the log after the checkpoint. It refuses the directory unchanged, with status 2, if one holds anything
but the store's records. A transfer that meets other bytes all the same gets an error, and changes nothing.

## Test
`an_upgrade_refuses_a_clients_key_that_is_now_reserved` and `an_upgrade_goes_by_the_last_logged_write_of_a_reserved_key` in `chainkv/fuzz/tests/hostile/formats.rs`.

## Cost
The first boot reads all transfer IDs once. Such a key must be deleted with the program that stored it.

**Review.** The refusal's advice lost data. On a directory that 3b9bb35 had used since, going back to the program that stored the key undid 10 of 10 transfers with an ID (upgrade-3).
The message now warns of that, and `docs/chainkv/operating.md` says how to have them checkpointed first. With those steps the real programs kept all 10, and the upgrade then worked.
