-- From layout 9 to 10: scheduling, builds and corpora.

-- Waits for a coordinator of the earlier version to end its transaction.
UPDATE farm SET layout = 10;

-- A backup that is restored over an upgraded database leaves these behind.
DROP TABLE IF EXISTS ledger;
DROP TABLE IF EXISTS parts;
DROP TABLE IF EXISTS store;
DROP TABLE IF EXISTS stamps;
DROP TABLE IF EXISTS corpus_news;
DROP TABLE IF EXISTS uncut_builds;

DROP INDEX chunks_by_hash;
ALTER TABLE chunks DROP COLUMN hash;
ALTER TABLE chunks RENAME TO uncut_builds;
/* not in SQLite */ ALTER INDEX chunks_pkey RENAME TO uncut_builds_pkey;

CREATE TABLE ledger (
    entry TEXT NOT NULL
);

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

CREATE TABLE parts (
    object TEXT NOT NULL,
    number BIGINT NOT NULL,
    chunk  BIGINT NOT NULL,
    PRIMARY KEY (object, number)
) /* clustered */;
CREATE INDEX parts_by_chunk ON parts (chunk);

CREATE TABLE store (
    id       BIGINT PRIMARY KEY,
    folder   TEXT NOT NULL,
    location TEXT NOT NULL
);

CREATE TABLE stamps (
    at    BIGINT NOT NULL,
    nonce BIGINT NOT NULL,
    PRIMARY KEY (at, nonce)
) /* clustered */;

CREATE TABLE corpus_news (
    name    TEXT NOT NULL,
    at      BIGINT NOT NULL,
    entries BYTEA NOT NULL
);
CREATE INDEX corpus_news_by_time ON corpus_news (at);
