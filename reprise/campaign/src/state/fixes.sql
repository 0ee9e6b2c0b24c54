-- Added by layout 4.

-- The findings that `verify` has closed, on `build`. A row counts only while `campaign` is still the
-- finding's latest, and `failures` the sum of its failures. `others` are plans of other bugs.
CREATE TABLE fixes (
    finding  TEXT PRIMARY KEY,
    campaign INTEGER NOT NULL REFERENCES campaigns,
    failures INTEGER NOT NULL,
    build    TEXT NOT NULL,
    others   TEXT NOT NULL
) STRICT;
