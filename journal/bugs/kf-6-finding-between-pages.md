# A finding was missing while a long list was rewritten

**Found by** the outside reading of the project's own records.

**How it showed.** A sound hunt was `incomplete`, since a recheck could not find its finding. A submission at that moment would have missed it altogether.

**Cause.** Each page of 500 deleted the findings in its places, though they might belong on the next.

**Fix.** A page moves those to the end of the list, and only the last deletes any.

**Cost.** A finding that was renamed is listed twice for that moment.

**Test.** `a_finding_that_moves_to_another_page_is_on_record_throughout`.
