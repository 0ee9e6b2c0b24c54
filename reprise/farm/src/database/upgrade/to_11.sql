-- From layout 10 to 11.

-- It is not known which failures an earlier verdict has covered, so hunts recheck them all.
ALTER TABLE comparisons ADD COLUMN covered TEXT NOT NULL DEFAULT '{}';

UPDATE farm SET layout = 11;
