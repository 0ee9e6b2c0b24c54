# checks-3: unreturned dequeue is reordering

**Found by** the outside check of the checks of histories.

**How it showed.** A correct queue delivered an item again after a lost reply, and was blamed for `reordered items`.

**Cause.** The check of order ignored unreturned calls, and trusted calls within a window of loss.

**Fix.** An overtaken item has a deadline too, as in checks-2. The first attempt counted order and loss apart, and brute force found 17 histories in which one call excused both. They now share one count.

**Test.** `each_lost_reply_may_have_held_one_item_that_comes_again`, `queues_agree_with_brute_force`.
