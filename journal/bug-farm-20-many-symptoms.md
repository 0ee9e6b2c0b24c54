# FARM-20: A bug that came after 250 other symptoms was not listed (partly fixed)

## How it showed

A local hunt listed 341 symptoms. On a farm 91 of them shared one finding, and a rare bug was among those.

## Cause

Every transaction reads a campaign's list of failure types, and findings are written as a whole under the farm's lock, so their number was
limited to 250.

## Fix

The limit is 2,000. Findings are written less often as they grow more numerous, and only the first 300 get a page. Beyond 2,000, symptoms
still share a finding. Every failing seed is recorded, the hunt cannot pass, and it says that its list is not complete. Removing the limit needs findings that are written
one by one, or one user's build could hold up the whole farm.

## Test

`a_build_cannot_invent_failure_types_without_end` in `reprise/farm/tests/database`, which expected 251 findings and now expects 2,001.
`a_list_that_reached_a_farms_limit_is_not_complete_even_if_all_of_it_is_ignored` in `reprise/campaign/tests/verdict.rs`.
`tests/audit/farm/repro/FARM-20-over-2000-symptoms` shows what remains.

## Cost

While a campaign with that many symptoms is open, each transaction reads 40 kB more.

**Review.** Only one finding's `symptom` told of the limit, and a hunt that ignored every finding passed. Now it cannot. Of 2,703 symptoms, 703 were still not listed.
