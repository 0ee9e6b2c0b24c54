-- From layout 7 to 8. `to_8.rs` does the rest, in the same transaction.

-- Waits for a coordinator of the earlier version to end its transaction.
UPDATE farm SET layout = 8;

-- A profile cannot be parsed here, so no other campaign counts as having the same.
ALTER TABLE campaigns ADD COLUMN profile_digest TEXT NOT NULL DEFAULT '';
UPDATE campaigns SET profile_digest = 'campaign ' || id WHERE goal NOT LIKE '%"profile":null%';

ALTER TABLE failure_types ADD COLUMN digest BIGINT NOT NULL DEFAULT 0;
CREATE INDEX failure_types_by_digest ON failure_types (campaign, digest);
/* not in SQLite */ ALTER TABLE failures ALTER COLUMN failure_type TYPE INTEGER;

-- A backup that is restored over an upgraded database leaves this behind.
DROP TABLE IF EXISTS closed_leases;
CREATE TABLE closed_leases (
    id       BIGINT PRIMARY KEY,
    worker   BIGINT NOT NULL,
    campaign BIGINT NOT NULL,
    start    BIGINT NOT NULL,
    until    BIGINT NOT NULL,
    job      TEXT NOT NULL,
    awaited  BIGINT NOT NULL
);
INSERT INTO closed_leases SELECT id, worker, campaign, next, until, 'null', since FROM expired_leases;
CREATE INDEX closed_leases_by_campaign ON closed_leases (campaign, awaited);
DROP TABLE expired_leases;

-- The second rows of seeds that were recorded twice.
CREATE TABLE doubled AS
SELECT failures.campaign, number, failures.seed, failure_type FROM failures
JOIN (SELECT campaign, seed, min(number) AS first FROM failures GROUP BY campaign, seed
      HAVING count(*) > 1) AS twice
ON failures.campaign = twice.campaign AND failures.seed = twice.seed AND number > first;
DELETE FROM failures WHERE (campaign, number) IN (SELECT campaign, number FROM doubled);
CREATE UNIQUE INDEX failures_by_seed ON failures (campaign, seed);

-- The failure types that have no failure, because their seed had failed in another way already.
CREATE TABLE orphaned AS
SELECT campaign, number FROM failure_types EXCEPT SELECT campaign, failure_type FROM failures;
