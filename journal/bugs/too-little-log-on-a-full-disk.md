# Hunts reported "too little log is kept"

- **Found by:** a hunt of the clean store, in a plan that fills a disk.
- **Cause:** an error of the check. The store promises that its log takes at most half of the free space, whatever `log_retain_bytes` allows.
- **Fix:** the check passes over a cut that is made while the node may see little room. At first it passed over that node for the rest of the run.
