# review-338: `verify` said `fixed` for an edit that brought a new bug with the same symptom

## How it showed
Of 500 seeds, 136 failed before an edit and 227 after it, for another reason but in the same words. `verify` set those aside as an older bug. Found by a tester of the `reprise` command.

## Cause
A failure that lacks one of the bug's probes is set aside if the old build has it too. That was judged by symptom and wording alone, which the bug in question always matched.

## Fix
The old build must have been seen to fail so without that probe. Otherwise the failure is shrunk and varied on both builds, as any new one is.

## Test
`triage::verify::a_new_bug_with_the_same_symptom_and_wording_is_not_taken_for_an_old_one`.

## Cost
A real fix is `inconclusive` if an older bug with the same symptom cannot be shown on the old build apart from the bug in question.

**Review.** The case now holds, and real fixes of the template system were still `fixed`. A real fix beside an older bug that only a probe tells apart was not tried.
