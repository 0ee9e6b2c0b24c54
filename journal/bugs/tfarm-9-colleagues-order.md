# A colleague's earlier hunt changed a user's findings

**Found by** the outside check of the farm.

**How it showed.** Two bugs with one symptom took another name and plan on a farm than locally, and a later hunt had another exit status.

**Cause.** The oldest reproduced finding gives the name, and a farm took ages from every user's campaigns.

**Fix.** Only the user's own count. A colleague's name for a symptom on the same build is taken only if the user has none.

**Cost.** None.

**Test.** `two_bugs_with_one_symptom_take_the_name_of_the_one_that_the_user_met_first`.
