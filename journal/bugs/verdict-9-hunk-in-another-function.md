# verdict-9: `--patch` edited another function

Found by the outside check of the local command.

## How it showed

A patch took a sync out of `save`. After a comment was added there, the hunt passed: an unused function with the same three lines had got the edit.

## Cause

`git apply -C1` takes any place with one line of context.

## Fix

`build/patch/` works out where each hunk belongs. The place must be in the item that the hunk names, and no other lines may look as much like its origin. Git's result must then be the same.

## Other options

- Demanding all of the context refuses 28 of our own patches, and still takes a twin of seven lines.
- The hunk's heading alone is too little, since for a method it names only the `impl`.
- The first version took `pub(crate)` for a function named `pub`. The zoo showed that.

## Cost

A hunk with two equally good places is refused. One of our 261 patches that applied, `answered.patch`, had drifted past two functions and was brought up to date.
The rule judges by likeness: if a method was deleted and another in its `impl` has the same three lines, the hunk still lands there.

## Test

`driver/tests/supervision/patches.rs`: `a_hunk_outlasts_nearby_edits_but_never_lands_in_another_function`, and the tests in `patch/place.rs`.
