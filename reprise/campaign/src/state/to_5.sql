-- From layout 4 to 5.

-- The recorded failures that `verify` has run.
ALTER TABLE fixes ADD COLUMN covered TEXT NOT NULL DEFAULT '{}';
