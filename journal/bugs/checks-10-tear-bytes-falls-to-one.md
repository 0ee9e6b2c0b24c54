# checks-10: tear bytes falls to one

**Found by** the outside check of the checks of histories.

**How it showed.** With a `percent` on `tear_bytes`, the other seeds tore inside sectors, and blamed a correct program.

**Cause.** 512 was only a rule of the default profile. A seed that did not draw the setting got the simulator's 1.

**Fix.** A setting's rule may say what it is `otherwise`, and the default profile does so for `tear_bytes` and `blocks_keep_order`. Changing the default itself would have changed the meaning of saved plans, which leave defaults out.

**Test.** `seeds_that_draw_no_tear_size_keep_whole_sectors`.
