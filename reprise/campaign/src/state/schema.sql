-- Columns of type TEXT hold JSON. A seed is stored as the signed number with the same bits.
-- Some names are older than those in the code, and stay so that old state directories still open:
-- `class` is a failure type, `marks` are features, an `examination` is an analysis, and `spreads`
-- are histograms.

CREATE TABLE campaigns (
    id       INTEGER PRIMARY KEY AUTOINCREMENT,
    build    TEXT NOT NULL,
    catalog  TEXT NOT NULL,
    goal     TEXT NOT NULL,
    started  INTEGER NOT NULL DEFAULT (unixepoch()),
    finished INTEGER NOT NULL DEFAULT FALSE
) STRICT;

-- Apart from `campaigns`, so that each batch rewrites only what it changes.
CREATE TABLE totals (
    campaign INTEGER PRIMARY KEY REFERENCES campaigns,
    totals   TEXT NOT NULL
) STRICT;

CREATE TABLE spreads (
    campaign INTEGER NOT NULL REFERENCES campaigns,
    stat     TEXT NOT NULL,
    value    INTEGER NOT NULL,
    seeds    INTEGER NOT NULL,
    PRIMARY KEY (campaign, stat, value)
) STRICT, WITHOUT ROWID;

-- Half-open ranges of seeds that have a result. Those with no row in `failures` passed, so a
-- finished campaign has one range however many seeds failed.
CREATE TABLE checked (
    campaign INTEGER NOT NULL REFERENCES campaigns,
    start    INTEGER NOT NULL,
    until    INTEGER NOT NULL,
    PRIMARY KEY (campaign, start)
) STRICT, WITHOUT ROWID;

-- Each way in which a campaign's seeds failed, with the first such failure in full.
CREATE TABLE classes (
    id       INTEGER PRIMARY KEY,
    campaign INTEGER NOT NULL REFERENCES campaigns,
    class    TEXT NOT NULL,
    example  TEXT NOT NULL,
    UNIQUE (campaign, class)
) STRICT;

CREATE TABLE failures (
    campaign INTEGER NOT NULL REFERENCES campaigns,
    seed     INTEGER NOT NULL,
    class    INTEGER NOT NULL REFERENCES classes,
    marks    TEXT NOT NULL,
    PRIMARY KEY (campaign, seed)
) STRICT, WITHOUT ROWID;

CREATE TABLE examinations (
    campaign    INTEGER NOT NULL REFERENCES campaigns,
    seed        INTEGER NOT NULL,
    examination TEXT NOT NULL,
    PRIMARY KEY (campaign, seed)
) STRICT;

-- Derived from failures, examinations and rechecks, and replaced as more of those come.
CREATE TABLE findings (
    campaign INTEGER NOT NULL REFERENCES campaigns,
    id       TEXT NOT NULL,
    finding  TEXT NOT NULL,
    seeds    BLOB NOT NULL, -- eight bytes each, little-endian
    PRIMARY KEY (campaign, id)
) STRICT;
CREATE INDEX findings_by_id ON findings (id, campaign);

CREATE TABLE rechecks (
    campaign INTEGER NOT NULL REFERENCES campaigns,
    finding  TEXT NOT NULL,
    recheck  TEXT NOT NULL,
    PRIMARY KEY (campaign, finding)
) STRICT, WITHOUT ROWID;
