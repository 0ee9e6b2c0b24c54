-- From layout 9 to 10: scheduling, builds and corpora.

-- Waits for a coordinator of the earlier version to end its transaction.
UPDATE farm SET layout = 10;

-- A backup that is restored over an upgraded database leaves this behind.
DROP TABLE IF EXISTS ledger;
CREATE TABLE ledger (
    entry TEXT NOT NULL
);
