# replay-6: a constant `LazyLock<HashMap>` was called a leak

Found by the outside check of replay and of the simulator, at 38dd6d1f.

## How it showed
A handler that looked a key up in a constant table, and then listed a map of its own, failed every seed as a `mismatch`.

## Cause
Each new map gets the keys after those of the one before. The run that filled the table gave its later maps other keys.

## Fix
The driver diverts the two functions that run initialisers, in the standard library and `once_cell`, to the build. That sets the keys back afterwards.

The suggested remedy was to keep the keys from counting up. Then all maps of one handler would have one order, and code that relies on two maps agreeing would pass.

## Test
`a_lazy_table_does_not_change_the_order_of_later_hash_maps`.

## Cost, and what is left
A table in a `thread_local!` is initialised by generic code, and must still be listed among the generators. A log line that makes a map still changes later ones.
