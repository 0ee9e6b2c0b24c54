-- From layout 10 to 11.

-- Waits for a coordinator of the earlier version to end its transaction.
UPDATE farm SET layout = 11;

-- It is not known which failures an earlier verdict has covered, so hunts recheck them all.
ALTER TABLE comparisons ADD COLUMN covered TEXT NOT NULL DEFAULT '{}';

-- A backup that is restored over an upgraded database leaves these.
DROP TABLE IF EXISTS heads;
DROP TABLE IF EXISTS ancestry;

CREATE TABLE heads (
    system  TEXT NOT NULL,
    branch  TEXT NOT NULL,
    package TEXT NOT NULL,
    id      TEXT NOT NULL,
    tip_at  BIGINT NOT NULL,
    since   BIGINT NOT NULL,
    PRIMARY KEY (system, branch, package)
);

CREATE TABLE ancestry (
    system   TEXT NOT NULL,
    id       TEXT NOT NULL,
    parents  TEXT NOT NULL,
    campaign BIGINT NOT NULL,
    PRIMARY KEY (system, id)
);
CREATE INDEX ancestry_by_campaign ON ancestry (system, campaign);

-- No parents are known until the next hunt names them.
INSERT INTO heads SELECT system, branch, package, id, time, campaign FROM (
    SELECT system, branch, package, id, time, campaign,
        row_number() OVER (PARTITION BY system, branch, package ORDER BY time DESC, id DESC) AS place
    FROM commits
) AS ranked WHERE place = 1;
