-- From layout 11 to 12.
--
-- A backup that is restored over an upgraded database leaves the new tables, so each is dropped first.

-- Waits for a coordinator of the earlier version to end its transaction.
UPDATE farm SET layout = 12;

-- `reruns.rs` fills this.
DROP TABLE IF EXISTS reruns;
CREATE TABLE reruns (
    campaign     BIGINT NOT NULL,
    occurrence   TEXT NOT NULL,
    failures     BIGINT NOT NULL,
    unrun        BIGINT NOT NULL,
    is_elsewhere BIGINT NOT NULL,
    seeds        BYTEA NOT NULL,
    PRIMARY KEY (campaign, occurrence)
);
