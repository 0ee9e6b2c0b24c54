-- From layout 8 to 9.

-- Waits for a coordinator of the earlier version to end its transaction.
UPDATE farm SET layout = 9;

ALTER TABLE campaigns DROP COLUMN profile_digest;
ALTER TABLE campaigns ADD COLUMN branch TEXT NOT NULL DEFAULT '';
ALTER TABLE campaigns ADD COLUMN revision TEXT NOT NULL DEFAULT '';
CREATE INDEX campaigns_by_branch ON campaigns (system, branch, id);
ALTER TABLE chunks ADD COLUMN hash TEXT NOT NULL DEFAULT '';
CREATE INDEX chunks_by_hash ON chunks (hash);
ALTER TABLE jobs ADD COLUMN campaign BIGINT NOT NULL DEFAULT 0;
CREATE INDEX jobs_by_campaign ON jobs (campaign);
CREATE INDEX leases_by_campaign ON leases (campaign);
CREATE INDEX closed_leases_by_worker ON closed_leases (worker) WHERE awaited > 0;

-- A backup that is restored over an upgraded database leaves these behind.
DROP TABLE IF EXISTS named_failures;
DROP TABLE IF EXISTS tracked_findings;

CREATE TABLE named_failures (
    campaign BIGINT NOT NULL,
    seed     BIGINT NOT NULL,
    symptom  BIGINT NOT NULL,
    awaited  BIGINT NOT NULL,
    state    TEXT NOT NULL,
    PRIMARY KEY (campaign, seed, symptom)
);

CREATE TABLE tracked_findings (
    system         TEXT NOT NULL,
    branch         TEXT NOT NULL,
    id             TEXT NOT NULL,
    first_campaign BIGINT NOT NULL,
    last_campaign  BIGINT NOT NULL,
    closed_in      BIGINT NOT NULL,
    owner          TEXT NOT NULL,
    muted_until    BIGINT NOT NULL,
    state          TEXT NOT NULL,
    PRIMARY KEY (system, branch, id)
);
CREATE INDEX tracked_findings_by_age ON tracked_findings (last_campaign);
