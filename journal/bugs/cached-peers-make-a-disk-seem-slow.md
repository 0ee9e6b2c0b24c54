# A node stayed out as slow, though all disks read alike

- **Found by:** a hunt of the clean store, with reads of 100 ms.
- **Cause:** nodes compare reads of random places in their data. Only this node's tables had outgrown its page cache, so it compared its device with the others' memory, for ever.
- **Fix:** each tick's first probe drops the manifest's cached pages, and reads that. Only a boot needs them.
- **Test:** `regressions/slow-reads-keep-a-node-out.json`, which failed under 3 of 33 lucks.
