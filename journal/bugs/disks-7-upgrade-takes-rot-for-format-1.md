# An upgrade took one bit in checkpointed log for format 1

**Found by** the outside check of the store's disks, at 4adc7149.

**How it showed.** The first batch of one node of format 2 had rotted. It exited with advice to `convert`, and no chain formed.

**Cause.** The reader of old logs stopped at the first damage. With no batch read, it took the history for unrecorded.

**Fix.** If an old log is damaged, it is read again from the newest file that leads on from the checkpoint. `convert` shares that reader, so it too keeps the later entries. If damage leaves the history of format 2 unknown, the data is set aside as damaged.

**Cost.** None.

**Tests.** `rot_in_any_log_file_of_format_2_is_upgraded_whole_or_set_aside`, in `chainkv/fuzz/tests/hostile/old_formats.rs`.
