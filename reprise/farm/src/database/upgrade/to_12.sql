-- From layout 11 to 12.
--
-- A backup that is restored over an upgraded database leaves the new tables, so each is dropped first.

-- Waits for a coordinator of the earlier version to end its transaction.
UPDATE farm SET layout = 12;

DROP TABLE IF EXISTS marks;
CREATE TABLE marks (
    id BIGINT PRIMARY KEY
);

CREATE TABLE old_throughput AS SELECT start, checked, failed, cpu FROM throughput;
DROP TABLE throughput;
CREATE TABLE throughput (
    start   BIGINT PRIMARY KEY,
    checked BIGINT NOT NULL,
    failed  BIGINT NOT NULL,
    cpu     BIGINT NOT NULL,
    runs    BIGINT NOT NULL
);
INSERT INTO throughput SELECT start, checked, failed, cpu, 0 FROM old_throughput;
DROP TABLE old_throughput;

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

DROP INDEX IF EXISTS commits_by_id;
CREATE INDEX commits_by_id ON commits (id);

DROP TABLE IF EXISTS bases;
CREATE TABLE bases (
    revision TEXT NOT NULL,
    system   TEXT NOT NULL,
    package  TEXT NOT NULL,
    build    TEXT NOT NULL,
    PRIMARY KEY (revision, system, package)
);

DROP INDEX IF EXISTS campaigns_by_revision;
CREATE INDEX campaigns_by_revision ON campaigns (revision);

DROP TABLE IF EXISTS planted;
CREATE TABLE planted (
    system TEXT PRIMARY KEY,
    bugs   TEXT NOT NULL
);

DROP TABLE IF EXISTS recheck_plans;
CREATE TABLE recheck_plans (
    campaign BIGINT NOT NULL,
    id       BIGINT NOT NULL,
    plan     TEXT NOT NULL,
    PRIMARY KEY (campaign, id)
);
