# checks-6: log duplicates after window

**Found by** the outside check of the checks of histories.

**How it showed.** A reader that had got an item within a window of loss could get it any number of times later.

**Cause.** Only the first delivery was compared with later ones.

**Fix.** Confirmed deliveries are counted by themselves, as for queues.

**Test.** `a_window_of_loss_excuses_only_the_deliveries_within_it`.
