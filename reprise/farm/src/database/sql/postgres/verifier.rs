//! Checks a server's certificate as libpq does.
//!
//! rustls alone refuses what PostgreSQL's manual tells operators to make: a certificate that is its
//! own authority, or that has its host in the common name only.

use crate::api::cryptography;
use rustls::CertificateError::{BadEncoding, Expired, NotValidForName, NotValidForNameContext};
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{
    WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature_with_raw_key,
};
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, ServerName, UnixTime};
use rustls::server::VerifierBuilderError;
use rustls::{DigitallySignedStruct, Error, RootCertStore, SignatureScheme};
use std::sync::Arc;
use x509_cert::der::oid::db::rfc4519::COMMON_NAME;
use x509_cert::der::{Decode, Encode};
use x509_cert::ext::pkix::SubjectAltName;
use x509_cert::ext::pkix::name::GeneralName;
use x509_cert::{Certificate, TbsCertificate};

#[derive(Debug)]
pub(super) struct Verifier {
    /// Without this, any certificate will do.
    authorities: Option<Arc<WebPkiServerVerifier>>,
    roots: Vec<CertificateDer<'static>>,
    checks_name: bool,
    algorithms: WebPkiSupportedAlgorithms,
}

impl Verifier {
    /// For a connection that is encrypted, to whoever answers.
    pub fn any() -> Verifier {
        let algorithms = cryptography().signature_verification_algorithms;
        Verifier { authorities: None, roots: Vec::new(), checks_name: false, algorithms }
    }

    pub fn trusting(
        roots: Vec<CertificateDer<'static>>,
        revoked: Vec<CertificateRevocationListDer<'static>>,
        checks_name: bool,
    ) -> Result<Verifier, VerifierBuilderError> {
        let mut store = RootCertStore::empty();
        store.add_parsable_certificates(roots.iter().cloned());
        let builder = WebPkiServerVerifier::builder_with_provider(store.into(), cryptography());
        let authorities = Some(builder.with_crls(revoked).enforce_revocation_expiration().build()?);
        Ok(Verifier { authorities, roots, checks_name, ..Verifier::any() })
    }
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        chain: &[CertificateDer<'_>],
        host: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let Some(authorities) = &self.authorities else {
            return Ok(ServerCertVerified::assertion());
        };
        let contents = parse(certificate)?;
        if self.roots.contains(certificate) {
            let [from, until] = [contents.validity.not_before, contents.validity.not_after]
                .map(|time| time.to_unix_duration().as_secs());
            if !(from..=until).contains(&now.as_secs()) {
                return Err(Expired.into());
            }
        } else {
            // It looks at the name last, so such an error means that the chain is good.
            match authorities.verify_server_cert(certificate, chain, host, ocsp, now) {
                Err(Error::InvalidCertificate(NotValidForName | NotValidForNameContext { .. })) => {
                }
                verdict => return verdict,
            }
        }
        match !self.checks_name || is_for(&contents, host) {
            true => Ok(ServerCertVerified::assertion()),
            false => Err(NotValidForName.into()),
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls12_signature(message, certificate, signature, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        // By its key alone, since rustls cannot read a certificate of X.509's first version.
        let key = parse(certificate)?.subject_public_key_info.to_der().map_err(|_| BadEncoding)?;
        verify_tls13_signature_with_raw_key(message, &key.into(), signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}

fn parse(certificate: &CertificateDer<'_>) -> Result<TbsCertificate, Error> {
    Ok(Certificate::from_der(certificate).map_err(|_| BadEncoding)?.tbs_certificate)
}

/// The common name counts only if there is no alternative name of the host's kind.
fn is_for(certificate: &TbsCertificate, host: &ServerName<'_>) -> bool {
    let Ok(alternatives) = certificate.get::<SubjectAltName>() else { return false };
    let alternatives = alternatives.map_or(Vec::new(), |(_, names)| names.0);
    let verdicts = Vec::from_iter(alternatives.iter().filter_map(|name| match (name, host) {
        (GeneralName::DnsName(name), ServerName::DnsName(_)) => Some(covers(name.as_bytes(), host)),
        (GeneralName::IpAddress(_), &ServerName::IpAddress(address)) => {
            Some(*name == std::net::IpAddr::from(address).into())
        }
        _ => None,
    }));
    let mut subject = certificate.subject.0.iter().flat_map(|it| it.0.iter());
    let common = subject.find(|it| it.oid == COMMON_NAME).filter(|_| verdicts.is_empty());
    verdicts.contains(&true) || common.is_some_and(|it| covers(it.value.value(), host))
}

/// A leading `*` stands for one label.
fn covers(pattern: &[u8], host: &ServerName<'_>) -> bool {
    match (pattern.strip_prefix(b"*."), host) {
        (Some(domain), ServerName::DnsName(name)) => (name.as_ref().split_once('.'))
            .is_some_and(|(_, rest)| domain.eq_ignore_ascii_case(rest.as_bytes())),
        _ => pattern.eq_ignore_ascii_case(host.to_str().as_bytes()),
    }
}

#[test]
fn a_wildcard_stands_for_exactly_one_label_of_a_name() {
    let covered = |pattern: &str, host: &str| covers(pattern.as_bytes(), &host.try_into().unwrap());
    assert!(covered("*.db.example", "A.DB.example") && covered("127.0.0.1", "127.0.0.1"));
    assert!(!covered("*.db.example", "db.example") && !covered("*.db.example", "a.b.db.example"));
    assert!(!covered("*.0.0.1", "127.0.0.1"));
}
