# review-121: an object file in a `read_only` directory fails the build

## How it showed
A review shared Python's library, which has a `.o` file. With any such file, even one that nothing opens, the build ends with "cannot load …: it is not a usable ELF file: it has nothing to load".

## Cause
By the error, every ELF file under `read_only` is prepared for loading, and one that cannot be is an error.

## Fix
Open, and none was tried. Share a copy of the directory without that file.

## Test
`tests/audit/run review-121`, an expected failure. The same system passes before the file is added.

## Cost
None yet.
