-- From layout 9 to 10: scheduling, builds and corpora.

-- Waits for a coordinator of the earlier version to end its transaction.
UPDATE farm SET layout = 10;
