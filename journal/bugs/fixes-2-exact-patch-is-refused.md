# fixes-2: `--patch` refused a diff on the tree that it was made from

Found by the outside check of the tester's fixes.

## How it showed

A function became a wrapper, and a later hunk edited its renamed body. With `diff=rust`, an edit just below a method's signature was enough.

## Cause

Since the fix of verdict-9, a hunk must be in the item that its heading names. That was tested in the file as earlier hunks had left it, and by git's default rule for headings.

## Fix

All hunks are placed in the unchanged file. One that is whole at its stated line, below a heading that git may have chosen, is taken at once. A line of context replaces the heading if it is indented no deeper.

## Other options

Taking any whole hunk at its stated line would edit a twin function that has moved there.

## Cost

None known. Of 4,668 diffs of files from this repository's last 150 commits, with four settings of git, none is refused or misplaced.

## Test

`patch/place.rs`: `a_diff_fits_the_file_that_it_was_made_from_even_if_that_has_moved_down` and `a_diff_fits_its_own_file_whatever_git_takes_for_a_heading`.
