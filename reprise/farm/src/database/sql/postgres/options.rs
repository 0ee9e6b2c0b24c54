//! A `postgres://` URL or a connection string, and the `PG*` variables, read as libpq reads them.
//!
//! The driver parses those too, but knows neither the variables nor many of the options.

use crate::database::{Error, location};
use percent_encoding::percent_decode_str;
use std::collections::BTreeMap;

/// The options that a variable can supply.
const VARIABLES: [(&str, &str); 25] = [
    ("host", "PGHOST"),
    ("hostaddr", "PGHOSTADDR"),
    ("port", "PGPORT"),
    ("dbname", "PGDATABASE"),
    ("user", "PGUSER"),
    ("password", "PGPASSWORD"),
    ("options", "PGOPTIONS"),
    ("application_name", "PGAPPNAME"),
    ("channel_binding", "PGCHANNELBINDING"),
    ("sslmode", "PGSSLMODE"),
    ("requiressl", "PGREQUIRESSL"),
    ("sslnegotiation", "PGSSLNEGOTIATION"),
    ("sslrootcert", "PGSSLROOTCERT"),
    ("sslcrl", "PGSSLCRL"),
    ("sslcert", "PGSSLCERT"),
    ("sslkey", "PGSSLKEY"),
    ("sslsni", "PGSSLSNI"),
    ("ssl_min_protocol_version", "PGSSLMINPROTOCOLVERSION"),
    ("ssl_max_protocol_version", "PGSSLMAXPROTOCOLVERSION"),
    ("gssencmode", "PGGSSENCMODE"),
    // These are read only to be refused, since each may ask for a check that would not be made.
    ("sslcrldir", "PGSSLCRLDIR"),
    ("sslcertmode", "PGSSLCERTMODE"),
    ("require_auth", "PGREQUIREAUTH"),
    ("requirepeer", "PGREQUIREPEER"),
    ("service", "PGSERVICE"),
];

/// The options that change nothing here. The farm always writes UTF-8 to the primary, does not use
/// GSSAPI, and has no compression in TLS.
const WITHOUT_EFFECT: [&str; 6] = [
    "client_encoding",
    "target_session_attrs",
    "gssdelegation",
    "gsslib",
    "krbsrvname",
    "sslcompression",
];

/// The options that nothing has taken yet, by their keywords.
pub(super) struct Options(BTreeMap<String, String>);

impl Options {
    pub fn parse(text: &str, variable: impl Fn(&str) -> Option<String>) -> Result<Options, Error> {
        let mut options = BTreeMap::new();
        for (keyword, name) in VARIABLES {
            options.extend(variable(name).map(|value| (keyword.into(), value)));
        }
        match location::is_postgres_url(text) {
            true => options.extend(pairs_of_url(text)?),
            false => options.extend(pairs_of_connection_string(text)?),
        }
        options.retain(|_, value| !value.is_empty());
        Ok(Options(options))
    }

    pub fn take(&mut self, keyword: &str) -> Option<String> {
        self.0.remove(keyword)
    }

    /// An option that has a value for each host.
    pub fn take_list(&mut self, keyword: &str) -> Vec<String> {
        self.take(keyword).iter().flat_map(|it| it.split(',')).map(String::from).collect()
    }

    /// An option that has one of a few values.
    pub fn take_choice<T: Copy>(
        &mut self,
        keyword: &str,
        choices: &[(&str, T)],
    ) -> Result<Option<T>, Error> {
        let Some(value) = self.take(keyword) else { return Ok(None) };
        let chosen = choices.iter().find(|(name, _)| *name == value).ok_or_else(|| {
            let names = Vec::from_iter(choices.iter().map(|it| it.0)).join(", ");
            Error::Setup(format!("`{keyword}` is `{value}`, but must be one of {names}"))
        })?;
        Ok(Some(chosen.1))
    }

    /// Leaves the rest to the driver, which refuses any that it does not know.
    pub fn into_config(mut self) -> Result<tokio_postgres::Config, Error> {
        let name = self.take("fallback_application_name").unwrap_or("reprise-farm".into());
        self.0.entry("application_name".into()).or_insert(name);
        if let Some(count) = self.take("keepalives_count") {
            self.0.insert("keepalives_retries".into(), count);
        }
        self.0.retain(|keyword, _| !WITHOUT_EFFECT.contains(&keyword.as_str()));
        let quoted = |value: &str| value.replace('\\', r"\\").replace('\'', r"\'");
        let pairs = self.0.iter().map(|(keyword, value)| format!("{keyword}='{}' ", quoted(value)));
        String::from_iter(pairs).parse().map_err(|error| {
            Error::Setup(format!("{}, in its URL or a PG variable", super::describe(&error)))
        })
    }
}

/// A later pair outweighs an earlier one.
fn pairs_of_url(url: &str) -> Result<Vec<(String, String)>, Error> {
    let rest = url.split_once("://").map_or(url, |(_, rest)| rest);
    let (login, rest) = match rest.split_once('@') {
        Some((login, rest)) if !login.contains('?') || !login.contains('/') => (login, rest),
        _ => ("", rest),
    };
    let (user, password) = split(login, ':');
    let (rest, query) = split(rest, '?');
    let (servers, dbname) = split(rest, '/');
    let (hosts, ports): (Vec<_>, Vec<_>) = servers.split(',').map(host_and_port).unzip();
    let (hosts, ports) = (hosts.join(","), ports.join(","));
    let ports = if ports.bytes().all(|byte| byte == b',') { "" } else { &ports };
    let parts = [
        ("user", user),
        ("password", password),
        ("host", &*hosts),
        ("port", ports),
        ("dbname", dbname),
    ];
    let parts = parts.into_iter().filter(|(_, value)| !value.is_empty());
    let parameters = query.split_terminator('&').map(|parameter| match split(parameter, '=') {
        // libpq takes this for the sake of JDBC's URLs.
        ("ssl", "true") => ("sslmode", "require"),
        pair => pair,
    });
    parts.chain(parameters).map(|(keyword, value)| Ok((decode(keyword)?, decode(value)?))).collect()
}

/// Reads `host=db password='a \' b'`. No error quotes the text, since it may hold a password.
fn pairs_of_connection_string(text: &str) -> Result<Vec<(String, String)>, Error> {
    let invalid = |why: &str| Error::Setup(format!("its connection string has {why}"));
    let mut pairs = Vec::new();
    let mut rest = text.trim_start();
    while !rest.is_empty() {
        let pair = rest.split_once('=').map(|(keyword, value)| (keyword.trim_end(), value));
        let pair = pair.filter(|(keyword, _)| !keyword.contains(char::is_whitespace));
        let (keyword, after) = pair.ok_or_else(|| invalid("a word with no `=` after it"))?;
        let after = after.trim_start();
        let is_quoted = after.starts_with('\'');
        let mut characters = after[usize::from(is_quoted)..].chars();
        let mut value = String::new();
        loop {
            match characters.next() {
                Some('\\') => value.extend(characters.next()),
                Some('\'') if is_quoted => break,
                Some(space) if space.is_whitespace() && !is_quoted => break,
                Some(character) => value.push(character),
                None if is_quoted => return Err(invalid("a quotation that never ends")),
                None => break,
            }
        }
        pairs.push((keyword.into(), value));
        rest = characters.as_str().trim_start();
    }
    Ok(pairs)
}

fn split(text: &str, at: char) -> (&str, &str) {
    text.split_once(at).unwrap_or((text, ""))
}

fn host_and_port(server: &str) -> (&str, &str) {
    match server.strip_prefix('[').and_then(|it| it.split_once(']')) {
        Some((address, port)) => (address, port.trim_start_matches(':')),
        None => split(server, ':'),
    }
}

fn decode(text: &str) -> Result<String, Error> {
    let decoded = percent_decode_str(text).decode_utf8();
    decoded.map(String::from).map_err(|_| Error::Setup("its URL's escapes are not UTF-8".into()))
}

#[test]
fn a_url_outweighs_the_variables_and_its_values_stay_whole() {
    let variable = |name: &str| ["PGUSER", "PGDATABASE"].contains(&name).then(|| name.into());
    let url = r"postgres://ann:a%40b'%20host=x\/@[::1]:7,db?sslrootcert=/a@b/c+d";
    let mut options = Options::parse(url, variable).unwrap();
    assert_eq!(options.take_list("host"), ["::1", "db"]);
    assert_eq!(options.take_list("port"), ["7", ""]);
    assert_eq!(options.take("sslrootcert").unwrap(), "/a@b/c+d");
    let config = options.into_config().unwrap();
    assert_eq!((config.get_user(), config.get_dbname()), (Some("ann"), Some("PGDATABASE")));
    assert_eq!(config.get_password().unwrap(), br"a@b' host=x\/");
    assert!(config.get_hosts().is_empty());

    let mut options = Options::parse("postgres://db/farm?user=ann@example", variable).unwrap();
    assert_eq!(options.take("user").unwrap(), "ann@example");
}

#[test]
fn a_connection_string_is_read_as_its_url_is() {
    let read = |text: &str| Options::parse(text, |_| None).map(|options| options.0);
    let url = "postgres://ann:a%20'%20b@db:7/farm?options=-c%20x%3D1";
    let pairs = r" user = ann password='a \' b' host=db port=7 dbname=farm options=-c\ x=1 ";
    assert_eq!(read(pairs).unwrap(), read(url).unwrap());
    for broken in ["password='secret", "host=db secret", "host=db secret port=7"] {
        assert!(!read(broken).unwrap_err().to_string().contains("secret"), "{broken}");
    }
}
