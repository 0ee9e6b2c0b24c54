# review-173: a hidden or ignored input of a build script went by its date

## How it showed
A build script named a folder with `rerun-if-changed`. A hidden or git-ignored file in it was put back with an old date, and the build was stale. Found by a reviewer of the driver.

## Cause
A folder's digest left such files out. That suits a whole package, for which cargo does the same, but cargo counts every file of a named folder.

## Fix
They are left out only of the package of a script that names nothing. A named folder leaves out only the target directory and `.reprise`.

## Test
`supervision::edits::a_folder_that_a_build_script_names_counts_with_its_hidden_and_ignored_files`.

## Cost
More files are read before and after each compilation. That was not measured.

**Review.** Files in a hidden subfolder, under `target`, behind a link, and in a named `.` were noticed. One in a named folder that held a dependency was not, which is fixed, and is in the test. The reviewer saw that one was still missed if that dependency had a build script itself, since the driver guessed from a folder's contents whether it had been named. Each step now says so, and that is in the test too.

**Review.** With the last fix, a hidden and an ignored file that were put back with old dates were noticed, in a named folder that also held a pipe and a loop of links.
