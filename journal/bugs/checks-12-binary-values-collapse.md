# checks-12: binary values collapse

**Found by** the outside check of the checks of histories.

**How it showed.** A stale read of one Latin-1 value after another passed, and two such keys gave a `stale read`.

**Cause.** Every byte that was not UTF-8 became U+FFFD.

**Fix.** The byte's number follows that character.

**Test.** `words_that_are_not_utf8_stay_apart`.
