-- From layout 4 to 5.

-- A fix counts while it has `covered` all of its finding's failures. `upgrade.rs` works that out from
-- the columns `campaign` and `failures`, and then drops those.
ALTER TABLE fixes ADD COLUMN covered TEXT NOT NULL DEFAULT '{}';
