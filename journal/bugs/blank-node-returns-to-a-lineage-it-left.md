# A blank node went back to a lineage that it had only passed through

Found by `a_restored_node_keeps_its_backup_when_a_descendant_of_it_boots`, when longer messages changed its timing. That test shows it.

A blank node followed a descendant of a backup, and promised its first epoch. It then followed the restored node, and copied the backup.
With that promise and that log it looked like a founder of the descendant, so it went back, and had to exit again during the recovery.

A node that leaves a lineage for its parent now raises such a promise.
