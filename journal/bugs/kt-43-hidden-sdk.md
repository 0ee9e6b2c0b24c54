# KT-43: faults strike before a hidden `setup_complete`

**Found by** a reading of the project's own records.

**How it showed.** A silent set-up of 50 s met faults if no file had the SDK's name.

**Cause.** The trial run went on only for a build with that name.

**Fix.** It also goes on while no call has succeeded, up to 20,000 events.

**Cost.** The trial run of a quiet system with no history simulates `ready_within`.

**Left.** A system that hides the name, and serves or is busy long before that call, still needs `setup_complete = true`.

**Test.** `faults_wait_for_a_late_set_up_although_the_program_hides_the_sdks_name`. For what is left, `faults_wait_for_a_hidden_set_up_although_the_system_serves_early`.

**Later.** [Doubted failures](../doubted-failures.md) tells how this was narrowed to busy systems.
