# review-265: a patched build could start a compiler's daemon that cannot read the real tree

Found by a review of the fixes that followed the audit.

## How it showed
With `rustc-workspace-wrapper`, or `CC="sccache cc"`, cargo's children were restricted. A daemon that one of them starts would stay so, and fail later builds of the real tree. That was shown with a shell command, and not with sccache itself.

## Cause
[review-174](review-174-build-script-reads-the-real-tree.md) made an exception only for `rustc-wrapper`.

## Fix
The exception covers both of cargo's wrappers, and any variable, in the environment or cargo's `[env]`, that holds a command for sccache.

## Test
`supervision::patches::a_compilers_daemon_is_not_left_unable_to_read_the_real_tree`.

## Cost
Such projects can have half a patch, which is the rest of review-174. A daemon that is started in another way is still restricted.
