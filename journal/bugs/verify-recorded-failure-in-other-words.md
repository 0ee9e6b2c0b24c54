# `fixed`, though a recorded failure still failed in other words

**Found by** the reading of `verify` after its false `fixed` for a probe.

**How it showed.** A fix of one way to a bug closed the finding, while a seed on record still failed with its symptom. The next hunt failed.

**Cause.** A failure in other words, which the old build has too, was put down to another bug. But one bug can have several wordings.

**Fix.** No verdict is `fixed` while a recorded failure has the finding's symptom.

**Cost, and what is left.** Two bugs whose failures share a finding must both be fixed before it closes.

**Test.** `a_recorded_failure_is_not_excused_for_its_words`.
