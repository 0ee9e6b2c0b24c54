"""Starts etcd and Patroni, without trusting that the local disk is up to date.

Both take a restarted member's disk for what it was when the member stopped. If it is an older copy,
Patroni may promote it over acknowledged commits, and etcd may vote twice. Nobody can tell from a
disk that it is old, so every start is treated as if it were:

- If there is a primary, the member joins etcd under a new identity and copies the database afresh.
- If there is none, it waits until all three are waiting. They form a new etcd, and the one whose
  log reaches furthest leads.

Once a member has started, every decision about failover is Patroni's, unless it hangs.
"""
