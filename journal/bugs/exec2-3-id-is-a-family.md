# exec2-3: an ID became a family of keys

**Found by** the second outside check of executables.

**How it showed.** With IDs in base 32, a hunt exited with 2 because one order was never read.

**Cause.** Only words that look like names were counted as siblings, and few IDs do.

**Fix.** Words in the same place that mix letters and digits count too. So do short hexadecimal numbers, since a counter passes through `a` to `f`.

**Left.** Eight or fewer IDs may still be taken for names.

**Cost.** A name that shares its place with many such IDs is judged with them.

**Test.** `an_id_that_looks_like_a_name_makes_no_family`, `a_hunt_must_read_back_each_kind_of_key_that_it_writes`.
