# operator-18: strangers got clients evicted

Found by the audit of 3b9bb35, in its review of the operator's tools.

## How it showed

3,900 connections that never logged in sent 38 KB of blank lines each. Large requests from clients with the password were then refused as overload.

## Cause

A stranger's limit applied only to its unfinished command, while its whole buffer counted towards `client_bytes`.

## Fix

A connection may send 4 KiB in all before it logs in. At most 4,096 may be waiting to log in, and their buffers are left out of `client_bytes`.

## Test

`clients::strangers_take_no_memory_from_clients`, in `chainkv-fuzz`. The audit's script holds.

## Cost

Strangers' input buffers can take up to 32 MiB beside `client_bytes`.

**Review.** Clients with the password wrote without error while 1,200 strangers sent endless handshakes. The audit's script held again.
