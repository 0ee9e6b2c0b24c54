# tester-3: saved plans were not synced, and a save could destroy another plan

Found by the audit of 3b9bb35, in its check of the tester.

## How it showed

A power cut after `verify --save` left no file. `shrink plan --out plan` on a full disk left neither plan. `verify plan.json --save
regressions` replaced another bug's `plan.json`.

## Cause

Plans were written in place, with no sync, under the name of the subject.

## Fix

`driver/src/file.rs` writes a draft, syncs it, renames it, and syncs its folder and any that it made. Where reprise chooses the name and a
different file has it, the new one gets a suffix from its contents. A file that the user names is still replaced.

## Test

`cli/tests/driver/triaging.rs`: `saving_a_plan_destroys_no_other`. The power cut is shown only by the audit's script, which needs root.

## Cost

Two syncs for each plan. The folder must be writable, and not only the file.

**Review.** Tried saving one plan twice, `shrink --out` onto its own plan through a link, and `--trace` onto a link to the plan. Nothing was lost. The power cut was not repeated.
