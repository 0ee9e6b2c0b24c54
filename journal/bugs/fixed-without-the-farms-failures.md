# `verify --farm` said `fixed` after an error from the farm

**Found by** the outside check of the changes to verdicts, by reading.

**How it showed.** For a finding that only local hunts had put in the state directory, an outage or a refused token gave a note. The verdict then ignored the farm's failures, so a partial fix could be `fixed`.

**Cause.** A farm that could not be asked counted as one with no failures.

**Fix.** The runs are still made, and may show `not_fixed`. Otherwise the verdict is `inconclusive`.

**Cost.** During an outage, only `verify` without `--farm` closes such a finding.

**Test.** `a_local_finding_is_not_fixed_by_a_farm_that_refuses_to_name_its_failures` in `reprise/cli/tests/farm/evidence.rs`.
