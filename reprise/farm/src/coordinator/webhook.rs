//! Delivers announcements to the operator's webhook.

use crate::api::{Network, UNLESS_ENCRYPTED, Version, cryptography};
use crate::database::{Database, Error};
use std::time::Duration;
use ureq::Agent;
use ureq::http::Uri;
use ureq::tls::{Certificate, RootCerts, TlsConfig};

/// Shorter than the time for which a coordinator has an announcement to itself.
const TIMEOUT: Duration = Duration::from_secs(8);

/// Its URL is often its secret, so no message has that.
pub(crate) struct Webhook {
    agent: Agent,
    url: Uri,
}

impl Webhook {
    pub fn new(url: &str, network: Network) -> Result<Webhook, String> {
        let url: Uri = url.parse().unwrap_or_default();
        match url.scheme_str().zip(url.host()) {
            Some(("http", host)) if !network.may_send_in_clear(host) => {
                return Err(format!(
                    "findings would go to {host} in clear text; use https:// or, {UNLESS_ENCRYPTED}"
                ));
            }
            Some(("http" | "https", _)) => {}
            _ => return Err("it is not an https:// URL".into()),
        }
        let roots = rustls_native_certs::load_native_certs().certs;
        let roots = Vec::from_iter(roots.iter().map(|it| Certificate::from_der(it).to_owned()));
        let tls = TlsConfig::builder()
            .unversioned_rustls_crypto_provider(cryptography())
            .root_certs(if roots.is_empty() { RootCerts::WebPki } else { roots.into() });
        let config = Agent::config_builder()
            .http_status_as_error(false)
            .max_redirects(0)
            .proxy(None)
            .user_agent(Version::USER_AGENT)
            .tls_config(tls.build())
            .timeout_global(Some(TIMEOUT));
        Ok(Webhook { agent: config.build().into(), url })
    }

    /// Delivers the announcements that are due, until one is not taken.
    pub fn deliver(&self, db: &Database) -> Result<(), Error> {
        while let Some(announcement) = db.take_announcement()? {
            let request = self.agent.post(&self.url).content_type("application/json");
            match request.send(&announcement.body).map(|response| response.status()) {
                Ok(status) if status.is_success() => db.note_delivered(announcement.id)?,
                answer => {
                    let why = answer.map_or_else(|it| it.to_string(), |it| format!("status {it}"));
                    tracing::warn!(announcement.id, why, "the webhook will be tried again");
                    break;
                }
            }
        }
        Ok(())
    }
}
