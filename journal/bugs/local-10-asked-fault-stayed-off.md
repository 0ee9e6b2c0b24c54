# A fault that a profile asked for stayed off

**Found by** the outside check of stories, checks and SDKs.

**How it showed.** A store that never syncs passed under `faults.power_loss.percent = 100`.

**Cause.** The reference profile's `only_faults` overrode every `percent`, even a later one.

**Fix.** A `percent` holds unless its own layer or a later one has `only_faults`.

**Cost.** Seeds of such profiles get other plans.

**Test.** `a_profiles_percent_overrides_*` in `reprise/sim/tests/replicas.rs`.
