# linux-12: volumes are neither honoured nor named

**Found by** the outside check of the emulation.

**How it showed.** A `tmpfs` kept its files, `:ro` could be written, and replicas each got a copy of a named volume.

**Cause.** Only the source and the target were read.

**Fix.** Every form becomes one `Volume`. A `tmpfs` is emptied before each start, and read-only mounts, configs and secrets give `EROFS`. Replicas count as sharing. `driver_opts` for a bind or a tmpfs are honoured, and others get a note.

**Test.** `each_form_of_tmpfs_is_empty_at_each_start_but_for_what_is_mounted_in_it`, `a_read_only_mount_takes_no_write_but_a_volume_within_it_does`, `replicas_cannot_share_a_volume`.
