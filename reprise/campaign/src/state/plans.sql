-- Added by layout 2.

-- The plans of the guided search's failing runs. Their `seed` here and above is the plan's ID.
CREATE TABLE plans (
    campaign INTEGER NOT NULL REFERENCES campaigns,
    seed     INTEGER NOT NULL,
    plan     TEXT NOT NULL,
    PRIMARY KEY (seed, campaign)
) STRICT;
