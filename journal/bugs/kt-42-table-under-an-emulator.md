# KT-42: under an emulator, a table that reads as a system call got its program blamed

**Found by** a reading of the project's own records.

**How it showed.** A program that checked a table in its code was a `program_crash`, only under `REPRISE_EMULATOR`.

**Cause.** Emulators refuse seccomp, so the run that confirms a failure kept each whole patch that covered a system call.

**Fix.** If such a patch never ran, that run replaces only the call's first byte with a trap.

**Left.** A program that reads that very byte, as a checksum of the table does, is still blamed. With it restored, a run that went another way could make a real call.

**Test.** `under_an_emulator_a_program_is_not_blamed_for_a_tables_bytes_beside_a_system_call`, and `under_an_emulator_nor_is_it_blamed_for_the_bytes_that_read_as_a_system_call`.

**Later.** [Doubted failures](../doubted-failures.md) tells how what was left here was ended.
