//! Tells a file's path from a server's address.
//!
//! A database or a store is made at a path that has none. So an address that passed for a path would
//! give each coordinator an empty farm of its own.

/// Whether it names a PostgreSQL server as `psql` takes one: by a URL, or by pairs such as `host=db`.
pub(super) fn is_postgres(location: &str) -> bool {
    let is_keyword =
        |word: &str| !word.is_empty() && word.chars().all(|c| c.is_ascii_lowercase() || c == '_');
    is_postgres_url(location)
        || location.split_once('=').is_some_and(|(keyword, _)| is_keyword(keyword.trim()))
}

pub(super) fn is_postgres_url(location: &str) -> bool {
    location.starts_with("postgres://") || location.starts_with("postgresql://")
}

/// Whether it can only be meant as a path. Any path can be written so, with `./` in front.
pub(super) fn is_path(location: &str) -> bool {
    let first_name = location.split('/').next().unwrap_or_default();
    !location.trim().is_empty() && !first_name.contains([':', '=', '@'])
}

#[test]
fn nothing_that_may_be_an_address_is_a_path() {
    for address in ["postgresql://db/farm", "host=db dbname=farm", " host = /run/postgresql"] {
        assert!(is_postgres(address) && !is_path(address), "{address}");
    }
    let mistakes = ["", "postgres:/db/farm", "farm@db", "db:5432", "Host=db", ":memory:", "s3:/a"];
    for mistake in mistakes {
        assert!(!is_postgres(mistake) && !is_path(mistake), "{mistake}");
    }
    for path in ["farm.sqlite", "./host=db", "/srv/a=b/c:d", "state/ann@db"] {
        assert!(!is_postgres(path) && is_path(path), "{path}");
    }
}
