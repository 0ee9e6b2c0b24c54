# Ignoring a bug that needs no fault hid every other in its words

**Found by** the outside reading of the project's own records.

**How it showed.** A second bug that missed the first one's probe was `ignored_undecided`, and the hunt passed.

**Cause.** A bug's probes were those that its plan reaches only with its faults, so this kind had none.

**Fix.** Its probes are those that all its failing variations reach, and that none of at least eight passing ones does.

**Still open.** With no such probe, and for a hang or a leak, one build's runs do not tell two bugs apart; [two builds' do](kt-6-later-twin-of-an-ignored-bug.md). To refuse those hunts would mean that such a bug can never be ignored.
A declaration for executables may still name no probe. To demand one would refuse a server that is someone else's, and to learn one would cost each hunt about a hundred runs; neither was built. Two `known_issue_` tests show these.

**Cost.** None in runs. A bug that is also reached without those probes is listed twice.

**Test.** `ignoring_a_bug_that_needs_no_fault_does_not_hide_one_that_misses_its_probe`.
