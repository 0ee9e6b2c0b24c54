# review-121: an object file in a `read_only` directory failed the build

Found by a review of the fixes that followed the audit.

## How it showed
A review shared Python's library, which has a `.o` file. With any such file, even one that nothing opens, the build ended with "cannot load …: it is not a usable ELF file: it has nothing to load".

## Cause
Every ELF file of a build is prepared for loading, and one that could not be was an error.

## Fix
Such a file is plain data, as is one for another processor. Running it with `execve` is `unsupported`. A node's program and its libraries are still checked when the build is made.

## Test
`a_shared_directory_may_hold_elf_files_that_nothing_loads` in `reprise/cli/tests/executables/verdicts.rs`, and `running_an_elf_file_that_cannot_be_loaded_blames_no_program`.

## Cost
None.

**Review.** The first test fails without the fix. A file of debug information, a truncated program and a library of 3 GiB can be shared. A file whose headers were edited to make a segment too long still fails the build, with its name.
