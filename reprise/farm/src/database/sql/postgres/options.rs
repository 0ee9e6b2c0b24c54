//! A `postgres://` URL and the `PG*` variables, read as libpq reads them.
//!
//! The driver parses URLs too, but knows neither the variables nor most of the options for TLS.

use crate::database::Error;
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

/// The options that nothing has taken yet, by their keywords.
pub(super) struct Options(BTreeMap<String, String>);

impl Options {
    pub fn parse(url: &str, variable: impl Fn(&str) -> Option<String>) -> Result<Options, Error> {
        let rest = url.split_once("://").map_or(url, |(_, rest)| rest);
        let (login, rest) = match rest.split_once('@') {
            Some((login, rest)) if !login.contains('?') || !login.contains('/') => (login, rest),
            _ => ("", rest),
        };
        let ((user, password), (rest, query)) = (split(login, ':'), split(rest, '?'));
        let (servers, dbname) = split(rest, '/');
        let (hosts, ports): (Vec<_>, Vec<_>) = servers.split(',').map(host_and_port).unzip();
        let (hosts, ports) = (hosts.join(","), ports.join(","));
        let ports = if ports.bytes().all(|it| it == b',') { "" } else { &ports };
        let parts = [
            ("user", user),
            ("password", password),
            ("host", &*hosts),
            ("port", ports),
            ("dbname", dbname),
        ];

        let mut options = BTreeMap::new();
        for (keyword, name) in VARIABLES {
            options.extend(variable(name).map(|value| (keyword.into(), value)));
        }
        let parameters = query.split_terminator('&').map(|it| split(it, '='));
        for (keyword, value) in parts.into_iter().filter(|it| !it.1.is_empty()).chain(parameters) {
            options.insert(decode(keyword)?, decode(value)?);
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
        self.0.entry("application_name".into()).or_insert("reprise-farm".into());
        let quoted = |value: &str| value.replace('\\', r"\\").replace('\'', r"\'");
        let pairs = self.0.iter().map(|(keyword, value)| format!("{keyword}='{}' ", quoted(value)));
        String::from_iter(pairs).parse().map_err(|error| {
            Error::Setup(format!("{}, in its URL or a PG variable", super::describe(&error)))
        })
    }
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
