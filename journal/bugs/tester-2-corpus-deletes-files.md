# tester-2: a hunt deleted the user's files in `--corpus DIR`

Found by the audit of 3b9bb35, in its check of the tester.

## How it showed

Of 20 files named `*.corpus` that reprise never wrote, five were deleted. A file named `corpus.draft` was overwritten.

## Cause

Old corpora were chosen by their extension alone, and the draft had a common name. A file with the corpus's own name was replaced unread.

## Fix

A file counts as a corpus only if one of its lines has a valid checksum. Only such files are deleted, and only if their name ends in a
profile's hash. If another file has the corpus's name, the corpus takes `NAME.1.corpus`. The draft is `.reprise-corpus-draft`.

## Test

`cli/tests/driver/corpus.rs`: `a_hunt_leaves_alone_the_files_that_it_did_not_write`.

## Cost

A corpus that is damaged in every line stays until the user deletes it. The format is unchanged.

**Review.** Files, and a folder, named like corpora were left alone. A link with the draft's name was written through, and `--state .` overwrote `builds/.gitignore` and emptied `results.lock`. All three are fixed; the test above and `a_state_directory_may_hold_the_users_own_files` show it.
