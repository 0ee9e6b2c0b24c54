# outside-10: details keep a system from being hunted

**Found by** the outside check of assumptions about images and SDKs.

**How it showed.** Half of a surrogate pair in a true assertion's details made the trial run fail.

**Cause.** What is only quoted was parsed strictly.

**Fix.** Details and locations stay raw text, so their depth and numbers do not matter. Lone surrogates and control characters are escaped in every field. An assertion that is named like one of the tester's verdicts gets the property `assertion NAME`.

**Test.** `nothing_that_is_only_quoted_keeps_an_assertion_from_being_judged`.
