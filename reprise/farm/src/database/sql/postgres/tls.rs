//! libpq's options for TLS, as a configuration of rustls.

use super::options::Options;
use super::verifier::Verifier;
use crate::api::cryptography;
use crate::database::Error;
use rustls::ClientConfig;
use rustls::pki_types::PrivateKeyDer;
use rustls::pki_types::pem::PemObject;
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::version::{TLS12, TLS13};
use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// An `sslmode`. Later ones are stricter.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(super) enum Mode {
    Disable,
    Allow,
    Prefer,
    Require,
    VerifyCa,
    VerifyFull,
}

const MODES: [(&str, Mode); 6] = [
    ("disable", Mode::Disable),
    ("allow", Mode::Allow),
    ("prefer", Mode::Prefer),
    ("require", Mode::Require),
    ("verify-ca", Mode::VerifyCa),
    ("verify-full", Mode::VerifyFull),
];
const MINOR_VERSIONS: [(&str, u8); 4] =
    [("TLSv1", 0), ("TLSv1.1", 1), ("TLSv1.2", 2), ("TLSv1.3", 3)];

/// Takes the options that are about TLS. Files that they do not name are looked for in `home`.
pub(super) fn configure(
    options: &mut Options,
    home: Option<String>,
) -> Result<(Mode, ClientConfig), Error> {
    let mut file = |keyword, usual: &str| {
        let usual = home.as_ref().map(|home| Path::new(home).join(".postgresql").join(usual));
        let named = options.take(keyword).map(PathBuf::from);
        (named.is_some(), named.or(usual.filter(|it| it.exists())))
    };
    let (is_root_named, root) = file("sslrootcert", "root.crt");
    let [revoked, certificate, key] =
        [("sslcrl", "root.crl"), ("sslcert", "postgresql.crt"), ("sslkey", "postgresql.key")]
            .map(|(keyword, usual)| file(keyword, usual).1);
    options.take_choice("gssencmode", &[("disable", ()), ("prefer", ())])?;
    let required =
        options.take_choice("requiressl", &[("0", Mode::Prefer), ("1", Mode::Require)])?;
    // libpq would fall back to no check at all, which nobody means who names an authority.
    let usual = if is_root_named { Mode::VerifyFull } else { required.unwrap_or(Mode::Prefer) };
    let mode = options.take_choice("sslmode", &MODES)?.unwrap_or(usual);

    let least = options.take_choice("ssl_min_protocol_version", &MINOR_VERSIONS)?.unwrap_or(2);
    let most = options.take_choice("ssl_max_protocol_version", &MINOR_VERSIONS)?.unwrap_or(3);
    let versions = [(2, &TLS12), (3, &TLS13)].into_iter();
    let versions = versions.filter(|(minor, _)| (least..=most).contains(minor)).map(|it| it.1);
    let builder = ClientConfig::builder_with_provider(cryptography())
        .with_protocol_versions(&Vec::from_iter(versions))
        .map_err(|_| Error::Setup("its options must allow TLSv1.2 or TLSv1.3".into()))?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier(mode, root, revoked)?));
    let mut config = match certificate.filter(|_| mode != Mode::Disable) {
        Some(certificate) => builder.with_client_cert_resolver(identity(&certificate, key)?),
        None => builder.with_no_client_auth(),
    };
    config.enable_sni = options.take_choice("sslsni", &[("0", false), ("1", true)])? != Some(false);
    config.alpn_protocols = vec![b"postgresql".into()];
    Ok((mode, config))
}

fn verifier(
    mode: Mode,
    root: Option<PathBuf>,
    revoked: Option<PathBuf>,
) -> Result<Verifier, Error> {
    let Some(root) = root.filter(|_| mode != Mode::Disable) else {
        let why = "to verify the server, name its authority's file in `sslrootcert` or \
                   $PGSSLROOTCERT, or give `system` for the public authorities";
        return if mode < Mode::VerifyCa {
            Ok(Verifier::any())
        } else {
            Err(Error::Setup(why.into()))
        };
    };
    let roots = match root == Path::new("system") {
        true if mode == Mode::VerifyFull => rustls_native_certs::load_native_certs().certs,
        // Anyone can get a public authority's certificate for some name.
        true => return Err(Error::Setup("sslrootcert=system needs sslmode=verify-full".into())),
        false => read_all("sslrootcert", &root)?,
    };
    let revoked = revoked.map_or(Ok(Vec::new()), |file| read_all("sslcrl", &file))?;
    Verifier::trusting(roots, revoked, mode == Mode::VerifyFull)
        .map_err(|error| unusable("sslrootcert", &root, error))
}

fn identity(certificate: &Path, key: Option<PathBuf>) -> Result<Arc<SingleCertAndKey>, Error> {
    let key = key.ok_or_else(|| unusable("sslcert", certificate, "name its key in `sslkey`"))?;
    let secret = PrivateKeyDer::from_pem_file(&key).map_err(|error| {
        unusable("sslkey", &key, format!("{error}; it must be PEM, with no passphrase"))
    })?;
    let signer = cryptography().key_provider.load_private_key(secret);
    let signer = signer.map_err(|error| unusable("sslkey", &key, error))?;
    Ok(Arc::new(CertifiedKey::new(read_all("sslcert", certificate)?, signer).into()))
}

fn read_all<T: PemObject>(keyword: &str, file: &Path) -> Result<Vec<T>, Error> {
    match T::pem_file_iter(file).and_then(Iterator::collect::<Result<Vec<_>, _>>) {
        Ok(items) if items.is_empty() => Err(unusable(keyword, file, "it has no such item in PEM")),
        read => read.map_err(|error| unusable(keyword, file, error)),
    }
}

fn unusable(keyword: &str, file: &Path, why: impl Display) -> Error {
    Error::Setup(format!("{keyword} {}: {why}", file.display()))
}
