# linux-2: two kinds of race were never tried

Found by the outside check of the emulation, at 38dd6d1f.

## How it showed
Whole hunts passed a reader of the second halves of two 16-byte stores, and two threads that shared a scratch variable.

## Cause
Only the first word of an access was noted. And a site counted as shared only once it loaded another thread's store, which for a scratch variable is the race itself.

## Fix
The log has each access's width. A word that two threads have stored to makes every site that uses it shared, if it is in static data.
In the heap that also describes memory which `malloc` has handed on, so those sites are drawn apart, at a quarter of the rate, and take no stalls from the others. One that is contested during a stall becomes shared.

## Test
`reprise/linux/tests/linux/races.rs`, in static data and in the heap.

## Cost, and what is left
Up to a quarter more stalls, and seeds with `access_stall` run differently. In a large program a scratch variable in the heap is one suspect among many, so it takes longer to find than a static one.
