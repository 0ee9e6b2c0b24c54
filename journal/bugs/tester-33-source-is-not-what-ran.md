# tester-33: a file that was saved during a compilation became the build's source

Found by the audit of 3b9bb35, in its check of the tester.

## How it showed

`explain --full` showed lines that never ran, and a panic's symptom named a function that was not in the program.

## Cause

The sources were read after cargo had ended, whether or not they had been touched.

## Fix

The sources are read first, and the build is compiled again if any was touched since cargo began. From the second attempt on, a file that
was only rewritten with the same contents is accepted, since a build script may do that. After four attempts the build is refused.

## Test

`driver/tests/supervision/edits.rs`: `a_file_that_is_saved_during_a_compilation_is_compiled_again`.

## Cost

One more compilation after such an edit. A build script that writes a different source file into the package each time must now use
`OUT_DIR`.

**Review.** Put a file back with an old date during a compilation. The program and its stored source both had the new contents.
