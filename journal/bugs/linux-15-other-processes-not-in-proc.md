# linux-15: other processes seemed dead in `/proc`

Found by the outside check of the emulation, at 38dd6d1f.

## How it showed
`pgrep`, `ps` and `test -d /proc/$pid` found nothing, and usual files such as `uptime` were missing.

## Cause
Only a few files of the caller's own directory existed.

## Fix
`/proc` lists processes, threads and zombies, and has the usual files. `/dev` lists its devices, and has `full`.

Treating every other path as a refusal was passed over. Runtimes try several at each start, so a checker that then exits with 1 would be `unsupported` and not a finding. Only paths that every Linux has, and that no runtime merely tries, count as refused.

## Test
`reprise/linux/tests/linux/other_processes.rs`, which is compared with real Linux.

## Cost, and what is left
Figures for memory and load are fixed, and there is no `/proc/net`.
