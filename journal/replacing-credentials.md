# Replacing certificates and passwords

## Problem
The manual's answer to a stolen key was to stop all five nodes. A node knew one password, so clients could not change theirs without errors.

## Options
- **Reload the files while running.** It needs shared, changing TLS configurations in the host, and still leaves open every connection that used the stolen key or password. Not built.
- **Overlap, and restart one node at a time.** Planned stops exist and are tested, and a restart ends those connections. The authority's file could already list several. Chosen; it costs fifteen restarts.

A second password is in a second file, and not on a second line: a secret that was wrapped over two lines works today, and would have become two shorter ones.
An empty second file means none, because copying a folder over another deletes nothing, and the old password would have stayed valid.

Two steps are too few. All must trust the new authority before any node uses it, and all must use it before any drops the old.

## Evidence
`all_credentials_are_replaced_while_the_cluster_serves` writes through every node after each of the fifteen restarts, with what a client would hold then. Afterwards the old passwords, authority and node key are refused.
