-- From layout 9 to 10: branches and findings.

DROP INDEX findings_by_id;
CREATE INDEX findings_by_id ON findings (id, campaign);

-- `tracked_findings` had no rows. A backup that is restored over an upgraded database leaves the others.
DROP TABLE IF EXISTS tracker;
DROP TABLE IF EXISTS tracked_findings;
DROP TABLE IF EXISTS history;
DROP TABLE IF EXISTS announcements;
DROP TABLE IF EXISTS untracked;
DROP TABLE IF EXISTS commits;
DROP TABLE IF EXISTS followed;
DROP TABLE IF EXISTS comparisons;
DROP TABLE IF EXISTS line_coverage;

CREATE TABLE tracker (
    announced BIGINT NOT NULL,
    announces BIGINT NOT NULL
);
INSERT INTO tracker VALUES (0, 0);

CREATE TABLE tracked_findings (
    id          TEXT NOT NULL,
    system      TEXT NOT NULL,
    branch      TEXT NOT NULL,
    recency     BIGINT NOT NULL,
    opened      BIGINT NOT NULL,
    closed      BIGINT NOT NULL,
    owner       TEXT NOT NULL,
    muted_until BIGINT NOT NULL,
    words       TEXT NOT NULL,
    state       TEXT NOT NULL,
    PRIMARY KEY (id, system, branch)
);
CREATE INDEX tracked_findings_by_recency ON tracked_findings (recency);
CREATE INDEX tracked_findings_by_branch ON tracked_findings (branch, system, closed);
CREATE INDEX tracked_findings_by_day ON tracked_findings (opened, closed, branch, system);
CREATE INDEX tracked_findings_muted ON tracked_findings (muted_until) WHERE muted_until > 0;

CREATE TABLE history (
    campaign BIGINT PRIMARY KEY,
    day      BIGINT NOT NULL,
    system   TEXT NOT NULL,
    branch   TEXT NOT NULL,
    owner    TEXT NOT NULL,
    outcome  TEXT NOT NULL,
    cpu      BIGINT NOT NULL
);
CREATE INDEX history_by_day ON history (day);

CREATE TABLE announcements (
    id       BIGINT PRIMARY KEY,
    due      BIGINT NOT NULL,
    attempts BIGINT NOT NULL,
    body     TEXT NOT NULL
);

CREATE TABLE untracked (
    campaign  BIGINT NOT NULL,
    id        BIGINT PRIMARY KEY,
    has_names BIGINT NOT NULL
);
CREATE INDEX untracked_by_campaign ON untracked (campaign);

CREATE TABLE commits (
    system   TEXT NOT NULL,
    branch   TEXT NOT NULL,
    id       TEXT NOT NULL,
    time     BIGINT NOT NULL,
    build    TEXT NOT NULL,
    campaign BIGINT NOT NULL,
    package  TEXT NOT NULL,
    PRIMARY KEY (system, branch, id, package)
);
CREATE INDEX commits_by_time ON commits (system, branch, package, time, id);

CREATE TABLE followed (
    system  TEXT NOT NULL,
    branch  TEXT NOT NULL,
    model   BIGINT NOT NULL,
    package TEXT NOT NULL,
    PRIMARY KEY (system, branch)
);

CREATE TABLE comparisons (
    campaign BIGINT PRIMARY KEY,
    system   TEXT NOT NULL,
    branch   TEXT NOT NULL,
    finding  TEXT NOT NULL,
    revision TEXT NOT NULL,
    time     BIGINT NOT NULL,
    is_later BIGINT NOT NULL,
    presence TEXT NOT NULL
);
CREATE INDEX comparisons_by_finding ON comparisons (finding, system, branch);

CREATE TABLE line_coverage (
    campaign BIGINT PRIMARY KEY,
    lines    BYTEA NOT NULL
);
