# tester-2: a hunt deleted the user's files in `--corpus DIR`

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
