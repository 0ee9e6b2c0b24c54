# The dashboard gave figures that no run backed

**Found by** a trial of the product as a new user.

| It said | The truth | Cause | Fix |
|---|---|---|---|
| 13 kinds of fault were "Never hit" | All 22 had taken effect, as the terminal said | The page counted seeds, and the terminal counted short runs too | Both ask `HitCount::is_hit`. A campaign of short runs alone now has these tables too. |
| `main` had 0 open findings | No run had been made on it | The count stood alone | A branch is "not tested yet" until its latest build has had a run, and then shows how many. `farm status` and `/metrics` do the same. |

The share of failing seeds also counted failing short runs, and so could pass 100%. The tile now names those apart.

**Tests.** `what_only_short_runs_have_hit_is_hit_on_the_dashboard_too` and `a_branch_shows_no_count_of_findings_until_its_latest_build_has_been_run`.
