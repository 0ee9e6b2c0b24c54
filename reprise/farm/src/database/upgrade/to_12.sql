-- From layout 11 to 12.
--
-- A backup that is restored over an upgraded database leaves the new tables, so each is dropped first.

-- Waits for a coordinator of the earlier version to end its transaction.
UPDATE farm SET layout = 12;

DROP TABLE IF EXISTS marks;
CREATE TABLE marks (
    id BIGINT PRIMARY KEY
);
