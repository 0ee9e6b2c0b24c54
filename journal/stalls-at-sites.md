# Stalls at sites

`access_stall` watches every access, so it is dear, and it cannot wait for long at one place. `site_stall` waits at one instruction, behind a trap, or at one I/O call.
