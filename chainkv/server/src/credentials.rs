//! A cluster's own certificate authority, and its secrets.

use anyhow::{Context, Result, ensure};
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose,
};
use reprise_host::os::replace_file;
use rustix::rand::{GetRandomFlags, getrandom};
use std::io::Write;
use std::path::{Path, PathBuf};

/// The names of the files that `chainkv init` writes.
pub const AUTHORITY: &str = "authority.crt";
pub const AUTHORITY_KEY: &str = "authority.key";
pub const CERTIFICATE: &str = "node.crt";
pub const KEY: &str = "node.key";
pub const PASSWORD: &str = "password";
pub const OPERATOR_PASSWORD: &str = "operator-password";
pub const METRICS_TOKEN: &str = "metrics-token";

/// Guesses are limited only by the cost of connecting, so a secret must be long.
const SECRET_BYTES: std::ops::RangeInclusive<usize> = 16..=512;

/// The name by which peers know a node, wherever it is. It is never looked up.
pub fn peer_name(cluster: &str, node: usize) -> String {
    format!("node{node}.{cluster}.chainkv.internal")
}

/// A secret number.
pub fn random() -> u64 {
    let mut bytes = [0; 8];
    getrandom(&mut bytes[..], GetRandomFlags::empty()).expect("Linux always gives so few bytes");
    u64::from_le_bytes(bytes)
}

/// This many random bytes, in hexadecimal.
pub fn random_hex<const BYTES: usize>() -> Result<String> {
    let mut bytes = [0; BYTES];
    ensure!(getrandom(&mut bytes[..], GetRandomFlags::empty())? == BYTES, "too few random bytes");
    Ok(bytes.iter().map(|byte| format!("{byte:02x}")).collect())
}

/// A file's text, without the space around it.
pub fn read_secret(path: &Path) -> Result<String> {
    let text = std::fs::read_to_string(path);
    let secret = text.with_context(|| format!("cannot read {}", path.display()))?.trim().to_owned();
    let (least, most) = SECRET_BYTES.into_inner();
    ensure!(
        SECRET_BYTES.contains(&secret.len()),
        "{} must hold from {least} to {most} characters",
        path.display()
    );
    Ok(secret)
}

/// The file that holds a secret's second value, while one is replacing the other.
pub fn second_of(path: &Path) -> PathBuf {
    path.with_added_extension("second")
}

/// The values that a node accepts for the secret in this file. An empty second file holds none, so
/// that copying a folder over a node's is enough to withdraw one.
pub fn read_accepted(path: &Path) -> Result<Vec<String>> {
    let (mut values, second) = (vec![read_secret(path)?], second_of(path));
    if second.try_exists()? && second.metadata()?.len() > 0 {
        values.push(read_secret(&second)?);
    }
    Ok(values)
}

/// Writes a file durably and all at once, for its owner's eyes only.
pub fn write_private(path: &Path, text: &str) -> Result<()> {
    replace_file(path, |file| file.write_all(text.as_bytes()))
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Signs one cluster's certificates. They do not expire, so no wrong clock can void them.
pub struct Authority {
    cluster: String,
    pub key: KeyPair,
}

impl Authority {
    pub fn new(cluster: &str, key: KeyPair) -> Authority {
        Authority { cluster: cluster.into(), key }
    }

    /// Its own certificate, in PEM.
    pub fn certificate(&self) -> Result<String> {
        Ok(self.description().self_signed(&self.key)?.pem())
    }

    /// Writes a new key and certificate for a node that clients reach at `host`.
    pub fn certify(&self, node: usize, host: &str, folder: &Path) -> Result<()> {
        let name = peer_name(&self.cluster, node);
        let mut description = CertificateParams::new([name, host.into()])?;
        description.distinguished_name = called(&format!("chainkv node {node}"));
        description.use_authority_key_identifier_extension = true;
        description.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        description.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let key = KeyPair::generate()?;
        let certificate =
            description.signed_by(&key, &Issuer::new(self.description(), &self.key))?;
        write_private(&folder.join(KEY), &key.serialize_pem())?;
        write_private(&folder.join(CERTIFICATE), &certificate.pem())
    }

    fn description(&self) -> CertificateParams {
        let mut description = CertificateParams::default();
        description.distinguished_name = called(&format!("chainkv {}", self.cluster));
        description.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        description.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        description
    }
}

fn called(common_name: &str) -> DistinguishedName {
    let mut name = DistinguishedName::new();
    name.push(DnType::CommonName, common_name);
    name
}
