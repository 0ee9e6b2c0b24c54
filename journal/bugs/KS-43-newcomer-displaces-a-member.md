# A node that had yet to hear a member was picked in its place

- **Found by:** one seed of a million. Changes of timing then hid it from its plan.
- **Cause:** between two sets of linked nodes of one size, the order of their logs and numbers decided.
- **Fix:** the set with more members of the last chain wins.
- **Test:** `a_node_that_has_yet_to_hear_a_member_does_not_displace_it`.
