-- From layout 5 to 6.

ALTER TABLE fixes RENAME TO old_fixes;

-- The builds that `verify` has accepted for a finding, the latest last. `others` are plans that fail there
-- for other bugs. `sample` has the plans of some recorded failures, or is `null` if none were kept.
CREATE TABLE fixes (
    id      INTEGER PRIMARY KEY,
    finding TEXT NOT NULL,
    build   TEXT NOT NULL,
    others  TEXT NOT NULL,
    sample  TEXT NOT NULL,
    UNIQUE (finding, build)
) STRICT;

-- An occurrence's plan and all its failures passed on `build`, when it had so many. `occurrence` is no JSON.
CREATE TABLE passes (
    finding    TEXT NOT NULL,
    build      TEXT NOT NULL,
    occurrence TEXT NOT NULL,
    failures   INTEGER NOT NULL,
    PRIMARY KEY (finding, build, occurrence)
) STRICT, WITHOUT ROWID;

INSERT INTO fixes SELECT NULL, finding, build, others, 'null' FROM old_fixes;
INSERT INTO passes SELECT finding, build, key, value FROM old_fixes, json_each(covered);
DROP TABLE old_fixes;
