# fixes-7: any reader of an edited file voided the base

Found by the outside check of the tester's fixes.

## How it showed

The build connected to a local cache, and an editor opened an edited file later. The base was refused, so old bugs failed the hunt. A patched build was refused too.

## Cause

The fix of [KT-28](kt-28-daemon-reads-the-original.md) put every opening during the build down to a daemon, after any call.

## Fix

The tracer follows each call's requests and answers. An opening counts from the connection to its last answer. It counts until the build ends if a request got no answer, or named the file. A base now has an sccache daemon of its own, which is traced, as a patched build had already.

## Other options

fanotify names the opener only to root. A lease on the file would make other programs' non-blocking openings fail. Undoing KT-28 would bring back a false pass.

## Cost

A reader during a call still has the build refused. A daemon goes unseen if it opens a file after its last answer, or after a call with no request, and was not told the name. A base does not share the user's local sccache folder.

## Test

`driver/tests/supervision/patches.rs`: `a_reader_is_not_taken_for_a_daemon_that_has_answered_unless_that_was_told_of_the_file`. The open case is `known_issue_a_reader_is_not_taken_for_a_daemon_that_owes_an_answer`.
