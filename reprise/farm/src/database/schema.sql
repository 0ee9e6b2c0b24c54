-- One schema for PostgreSQL and SQLite. Times are milliseconds since 1970 by the database's clock.
-- A seed is stored as the signed number with the same bits. `state` columns hold JSON.

-- One row. It is the lock for all that belongs to no campaign.
CREATE TABLE farm (
    layout       BIGINT NOT NULL,
    transactions BIGINT NOT NULL,
    state        TEXT NOT NULL
);

-- What transactions have added to the farm's shares and counters. Each sweep moves it there.
CREATE TABLE ledger (
    entry TEXT NOT NULL
);

CREATE TABLE tokens (
    id      BIGINT PRIMARY KEY,
    hash    BYTEA NOT NULL UNIQUE,
    name    TEXT NOT NULL,
    role    TEXT NOT NULL,
    created BIGINT NOT NULL,
    revoked BIGINT NOT NULL
);

CREATE TABLE builds (
    id    TEXT PRIMARY KEY,
    bytes BIGINT NOT NULL,
    used  BIGINT NOT NULL,
    owner TEXT NOT NULL
);

-- Pieces of builds and corpora. `id` is random, and `digest` is the start of `hash`. `data` is empty
-- if the chunk is in the store. `expires` is when to delete it unless it is a part by then, 0 if it
-- is one, or -1 while it is being deleted. `owner` uploaded it, and it has never been a part.
CREATE TABLE chunks (
    id      BIGINT PRIMARY KEY,
    digest  BIGINT NOT NULL,
    hash    TEXT NOT NULL,
    bytes   BIGINT NOT NULL,
    expires BIGINT NOT NULL,
    owner   TEXT NOT NULL,
    written BIGINT NOT NULL,
    data    BYTEA NOT NULL
);
CREATE INDEX chunks_by_digest ON chunks (digest);
CREATE INDEX chunks_by_expiry ON chunks (expires) WHERE expires <> 0;
CREATE INDEX chunks_by_owner ON chunks (owner) WHERE expires > 0;
CREATE INDEX chunks_with_data ON chunks (id) WHERE length(data) > 0;

-- The chunks of each build, by its ID, and of each corpus, by "corpus NAME".
CREATE TABLE parts (
    object TEXT NOT NULL,
    number BIGINT NOT NULL,
    chunk  BIGINT NOT NULL,
    PRIMARY KEY (object, number)
) /* clustered */;
CREATE INDEX parts_by_chunk ON parts (chunk);

-- A row for each place where the farm has kept its chunks, the present one last. `folder` is the
-- farm's own within that.
CREATE TABLE store (
    id       BIGINT PRIMARY KEY,
    folder   TEXT NOT NULL,
    location TEXT NOT NULL
);

-- The stamps that this database has lately left in the store. Any other there is a copy's.
CREATE TABLE stamps (
    at    BIGINT NOT NULL,
    nonce BIGINT NOT NULL,
    PRIMARY KEY (at, nonce)
) /* clustered */;

-- The latest additions to corpora, on their way to the other coordinators.
CREATE TABLE corpus_news (
    name    TEXT NOT NULL,
    at      BIGINT NOT NULL,
    entries BYTEA NOT NULL
);
CREATE INDEX corpus_news_by_time ON corpus_news (at);

-- Builds of layout 9, as one zstd stream each, until they have been cut into chunks.
CREATE TABLE uncut_builds (
    build  TEXT NOT NULL,
    number BIGINT NOT NULL,
    data   BYTEA NOT NULL,
    PRIMARY KEY (build, number)
);

-- What never changes about a campaign. The system of a canary, or of a campaign that is there only for
-- its jobs, is empty. So is the `branch` of a build that is of none.
CREATE TABLE campaigns (
    id       BIGINT PRIMARY KEY,
    owner    TEXT NOT NULL,
    key      TEXT NOT NULL,
    build    TEXT NOT NULL,
    system   TEXT NOT NULL,
    goal     TEXT NOT NULL,
    catalog  TEXT NOT NULL,
    branch   TEXT NOT NULL DEFAULT '',
    revision TEXT NOT NULL DEFAULT '',
    UNIQUE (owner, key)
);
CREATE INDEX campaigns_by_branch ON campaigns (system, branch, id);
CREATE INDEX campaigns_by_build ON campaigns (build);
CREATE INDEX campaigns_by_revision ON campaigns (revision);

-- What does. This row is the lock for all of a campaign's rows, its leases and jobs too.
-- It is open until it is finished and has no jobs left. `open` is 1 until then, and
-- afterwards minus the time at which it closed, so that one index also finds the latest to close.
CREATE TABLE progress (
    campaign BIGINT PRIMARY KEY,
    open     BIGINT NOT NULL,
    state    TEXT NOT NULL
);
CREATE INDEX progress_by_open ON progress (open);

CREATE TABLE workers (
    id      BIGINT PRIMARY KEY,
    seen    BIGINT NOT NULL,
    name    TEXT NOT NULL,
    machine TEXT NOT NULL,
    cores   BIGINT NOT NULL,
    seeds   BIGINT NOT NULL,
    trouble TEXT NOT NULL
);

-- A row for each transaction of the last hour that acknowledged failures, or replaced a worker's marks.
CREATE TABLE marks (
    id BIGINT PRIMARY KEY
);

-- Only open leases have a row, and no number is used twice.
CREATE TABLE leases (
    id       BIGINT PRIMARY KEY,
    worker   BIGINT NOT NULL,
    campaign BIGINT NOT NULL,
    renewed  BIGINT NOT NULL,
    state    TEXT NOT NULL
);
CREATE INDEX leases_by_worker ON leases (worker);
CREATE INDEX leases_by_campaign ON leases (campaign);

-- The closed leases under which a result may yet come, for the first time or again: those that
-- were taken back or cut short, and those with a failure. They are kept for good. `job` is the spot
-- check, confirmation or recheck that one was to make, or `null`. `awaited` is the time at which it
-- was taken back, until its worker is heard from, and otherwise 0.
CREATE TABLE closed_leases (
    id       BIGINT PRIMARY KEY,
    worker   BIGINT NOT NULL,
    campaign BIGINT NOT NULL,
    start    BIGINT NOT NULL,
    until    BIGINT NOT NULL,
    job      TEXT NOT NULL,
    awaited  BIGINT NOT NULL
);
CREATE INDEX closed_leases_by_campaign ON closed_leases (campaign, awaited);
CREATE INDEX closed_leases_by_worker ON closed_leases (worker) WHERE awaited > 0;

-- Work other than seeds, waiting or leased. `subject` is the plan or finding that it is about.
CREATE TABLE jobs (
    id       BIGINT PRIMARY KEY,
    state    TEXT NOT NULL,
    subject  TEXT NOT NULL,
    campaign BIGINT NOT NULL DEFAULT 0
);
CREATE INDEX jobs_by_campaign ON jobs (campaign);

-- Half-open ranges of seeds whose results are counted: a row for each piece. Those with no row in
-- `failures` passed. Ranges that touch are joined from time to time.
CREATE TABLE checked (
    campaign BIGINT NOT NULL,
    start    BIGINT NOT NULL,
    until    BIGINT NOT NULL,
    PRIMARY KEY (campaign, start)
) /* clustered */;

-- Numbered in order of arrival, so that grouping can read on from where it was. `features` has a
-- bit for each entry of the campaign's feature dictionary.
CREATE TABLE failures (
    seed         BIGINT NOT NULL,
    campaign     INTEGER NOT NULL,
    number       INTEGER NOT NULL,
    failure_type INTEGER NOT NULL,
    features     BYTEA NOT NULL,
    PRIMARY KEY (campaign, number)
) /* clustered */;
CREATE UNIQUE INDEX failures_by_seed ON failures (campaign, seed);

-- The failures that workers named before they were on record. `symptom` is a failure type's digest.
-- A row goes once its failure is on record. `awaited` is 1 unless that has been given up as lost.
CREATE TABLE named_failures (
    campaign BIGINT NOT NULL,
    seed     BIGINT NOT NULL,
    symptom  BIGINT NOT NULL,
    awaited  BIGINT NOT NULL,
    state    TEXT NOT NULL,
    PRIMARY KEY (campaign, seed, symptom)
);

-- The plans of the guided search's failing runs. Their `seed` here and above is the plan's ID.
CREATE TABLE plans (
    seed     BIGINT NOT NULL,
    campaign BIGINT NOT NULL,
    plan     TEXT NOT NULL,
    PRIMARY KEY (campaign, seed)
);

-- The plans of a gate's rechecks that still fail, and for which `rechecks` has no room.
CREATE TABLE recheck_plans (
    campaign BIGINT NOT NULL,
    id       BIGINT NOT NULL,
    plan     TEXT NOT NULL,
    PRIMARY KEY (campaign, id)
);

-- Each way in which a campaign's seeds failed, with one such failure in full. Its `plan` is
-- `null` until a worker has supplied it. A type has no failure if all of its seeds have since ended
-- in another way too.
CREATE TABLE failure_types (
    campaign     BIGINT NOT NULL,
    number       BIGINT NOT NULL,
    failure_type TEXT NOT NULL,
    example      TEXT NOT NULL,
    plan         TEXT NOT NULL,
    digest       BIGINT NOT NULL,
    PRIMARY KEY (campaign, number)
);
CREATE INDEX failure_types_by_digest ON failure_types (campaign, digest);

-- A campaign's statistics are the sum of its rows, which are added up from time to time.
CREATE TABLE tallies (
    campaign BIGINT NOT NULL,
    number   BIGINT NOT NULL,
    tally    BYTEA NOT NULL,
    PRIMARY KEY (campaign, number)
);

CREATE TABLE analyses (
    campaign BIGINT NOT NULL,
    number   BIGINT NOT NULL,
    analysis TEXT NOT NULL,
    PRIMARY KEY (campaign, number)
);

CREATE TABLE confirmations (
    campaign     BIGINT NOT NULL,
    seed         BIGINT NOT NULL,
    confirmation TEXT NOT NULL,
    PRIMARY KEY (campaign, seed)
);

-- Derived from failures, analyses and rechecks, and replaced as more of those come.
CREATE TABLE findings (
    campaign     BIGINT NOT NULL,
    id           TEXT NOT NULL,
    place        BIGINT NOT NULL,
    system       TEXT NOT NULL,
    summary      TEXT NOT NULL,
    failure_type TEXT NOT NULL,
    seed         BIGINT NOT NULL,
    finding      TEXT NOT NULL,
    members      BYTEA NOT NULL,
    PRIMARY KEY (campaign, id)
);
CREATE INDEX findings_by_id ON findings (id, campaign);

-- One row. The writers of the tables from here to `announcements` update it first, and so run one at
-- a time. `announces` is 1 once a coordinator has had a webhook.
CREATE TABLE tracker (
    announced BIGINT NOT NULL,
    announces BIGINT NOT NULL
);
INSERT INTO tracker VALUES (0, 0);

-- What holds of a finding on a branch, across campaigns. `recency` puts the latest campaign's first
-- finding highest. `closed` and `muted_until` are 0 if it is not. `words` is for searching.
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

-- A short row for each campaign, for filters and trends. `cpu` is in seconds.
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

-- What the webhook has yet to be told.
CREATE TABLE announcements (
    id       BIGINT PRIMARY KEY,
    due      BIGINT NOT NULL,
    attempts BIGINT NOT NULL,
    body     TEXT NOT NULL
);

-- The campaigns that have changed since those tables took them in. `id` is random, so that no writer
-- waits for another. `has_names` is 1 if the campaign's findings had their final names.
CREATE TABLE untracked (
    campaign  BIGINT NOT NULL,
    id        BIGINT PRIMARY KEY,
    has_names BIGINT NOT NULL
);
CREATE INDEX untracked_by_campaign ON untracked (campaign);

-- The first campaign of each commit that a branch has had, unless a reset took it away.
-- Two packages may share a system's name.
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
CREATE INDEX commits_by_id ON commits (id);

-- Which of those each branch is at, since which campaign. `tip_at` is from that campaign's source.
CREATE TABLE heads (
    system  TEXT NOT NULL,
    branch  TEXT NOT NULL,
    package TEXT NOT NULL,
    id      TEXT NOT NULL,
    tip_at  BIGINT NOT NULL,
    since   BIGINT NOT NULL,
    PRIMARY KEY (system, branch, package)
);

-- The first build of each commit that was compiled as a change's base, since no branch had it here.
CREATE TABLE bases (
    revision TEXT NOT NULL,
    system   TEXT NOT NULL,
    package  TEXT NOT NULL,
    build    TEXT NOT NULL,
    PRIMARY KEY (revision, system, package)
);

-- All the parents of each commit, and the first campaign that named them.
CREATE TABLE ancestry (
    system   TEXT NOT NULL,
    id       TEXT NOT NULL,
    parents  TEXT NOT NULL,
    campaign BIGINT NOT NULL,
    PRIMARY KEY (system, id)
);
CREATE INDEX ancestry_by_campaign ON ancestry (system, campaign);

-- The branches that have standing hunts, which copy the `model`.
CREATE TABLE followed (
    system  TEXT NOT NULL,
    branch  TEXT NOT NULL,
    model   BIGINT NOT NULL,
    package TEXT NOT NULL,
    PRIMARY KEY (system, branch)
);

-- Whether a commit has a finding's bug. `presence` is `null` until the job of `campaign` has answered.
-- A commit has one row for each time that it was asked about.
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

-- What the job of the comparison `campaign` was given of one occurrence, which then had so many `failures`.
-- These have passed once the comparison says so. `seeds` are the ones given, and `unrun` counts those that
-- neither this job nor an earlier one had room for. `is_elsewhere` is 1 for another branch's occurrence.
CREATE TABLE reruns (
    campaign     BIGINT NOT NULL,
    occurrence   TEXT NOT NULL,
    failures     BIGINT NOT NULL,
    unrun        BIGINT NOT NULL,
    is_elsewhere BIGINT NOT NULL,
    seeds        BYTEA NOT NULL,
    PRIMARY KEY (campaign, occurrence)
);

-- `seen_in` is the owner's last campaign that had the finding, or 0. `still_fails` is 0 if the owner
-- has closed the finding since, and its plan passed.
CREATE TABLE rechecks (
    campaign    BIGINT NOT NULL,
    finding     TEXT NOT NULL,
    seen_in     BIGINT NOT NULL,
    still_fails BIGINT NOT NULL,
    recheck     TEXT NOT NULL,
    PRIMARY KEY (campaign, finding)
);
CREATE INDEX rechecks_by_finding ON rechecks (finding, seen_in, campaign);

CREATE TABLE diagrams (
    campaign BIGINT NOT NULL,
    seed     BIGINT NOT NULL,
    page     BYTEA NOT NULL,
    PRIMARY KEY (campaign, seed)
);

CREATE TABLE line_coverage (
    campaign BIGINT PRIMARY KEY,
    lines    BYTEA NOT NULL
);

-- What it has cost `reprise zoo` to find each of a system's planted bugs.
CREATE TABLE planted (
    system TEXT PRIMARY KEY,
    bugs   TEXT NOT NULL
);

-- `checked` counts seeds, `runs` counts short runs, and `failed` counts both.
CREATE TABLE throughput (
    start   BIGINT PRIMARY KEY,
    checked BIGINT NOT NULL,
    failed  BIGINT NOT NULL,
    cpu     BIGINT NOT NULL,
    runs    BIGINT NOT NULL
);

-- `contents` is a corpus of layout 9, until it is next saved as parts.
CREATE TABLE corpora (
    name     TEXT PRIMARY KEY,
    version  BIGINT NOT NULL,
    saved    BIGINT NOT NULL,
    contents BYTEA NOT NULL
);
