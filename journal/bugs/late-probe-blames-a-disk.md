# A node was dropped though every disk was as slow to read

Found by `the_chain_stays_if_every_read_takes_seconds`, when longer messages changed its timing. That test shows it.

Nodes time reads of their disks only while one of them has doubts. A probe that was still under way afterwards was compared with peers that timed nothing.

Such a probe no longer counts.
