//! A URL's options for TLS mean to the farm what they mean to `psql`.

use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationListParams, DnType, IsCa, Issuer,
    KeyIdMethod, KeyPair, RevokedCertParams, date_time_ymd,
};
use reprise_farm::database::Database;
use reprise_farm::fixtures::Postgres;
use tempfile::TempDir;

const SERIAL: u64 = 77;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Link {
    Refused,
    Clear,
    Tls,
}
use Link::{Clear, Refused, Tls};

struct Lab {
    server: Postgres,
    address: String,
    files: TempDir,
    authority: Issuer<'static, KeyPair>,
}

fn draft(common_name: &str, alternatives: &[&str]) -> CertificateParams {
    let alternatives = Vec::from_iter(alternatives.iter().map(|it| it.to_string()));
    let mut draft = CertificateParams::new(alternatives).unwrap();
    draft.distinguished_name.push(DnType::CommonName, common_name);
    draft
}

fn authority(name: &str) -> (String, Issuer<'static, KeyPair>) {
    let (mut draft, key) = (draft(name, &[]), KeyPair::generate().unwrap());
    draft.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    (draft.self_signed(&key).unwrap().pem(), Issuer::new(draft, key))
}

impl Lab {
    fn new() -> Lab {
        let (mut server, (root, authority)) = (Postgres::start(), authority("authority"));
        let address = server.listen_on_tcp();
        let lab = Lab { server, address, files: TempDir::new().unwrap(), authority };
        lab.write("root", &root);
        lab.write("stranger", &self::authority("stranger").0);
        lab
    }

    fn write(&self, name: &str, text: &str) {
        let file = self.files.path().join(name);
        std::fs::write(&file, text).unwrap();
        std::fs::set_permissions(file, std::os::unix::fs::PermissionsExt::from_mode(0o600))
            .unwrap();
    }

    /// A certificate from its authority, and the key.
    fn sign(&self, mut draft: CertificateParams) -> [String; 2] {
        let key = KeyPair::generate().unwrap();
        draft.serial_number = Some(SERIAL.into());
        [draft.signed_by(&key, &self.authority).unwrap().pem(), key.serialize_pem()]
    }

    fn serve(&mut self, [certificate, key]: [String; 2]) {
        self.server.install("server.crt", &certificate);
        self.server.install("server.key", &key);
        self.server.sql("ALTER SYSTEM SET ssl = on");
        self.server.restart();
    }

    /// No name is looked up, since the URL gives the address. `~` stands for the folder of files.
    fn url(&self, host: &str, options: &str) -> String {
        let options = options.replace('~', self.files.path().to_str().unwrap());
        format!("postgres://farm@{host}/postgres?hostaddr={}&{options}", self.address)
    }

    fn link(&self, host: &str, options: &str) -> Link {
        let name = fastrand::u64(..);
        let url = self.url(host, &format!("{options}&application_name={name}"));
        let Ok(_db) = Database::open(&url) else { return Refused };
        let query = format!(
            "SELECT ssl FROM pg_stat_ssl JOIN pg_stat_activity USING (pid)
             WHERE application_name = '{name}'"
        );
        if self.server.sql(&query) == "t" { Tls } else { Clear }
    }

    fn assert_like_psql(&self, cases: &[(&str, &str, Link)]) {
        for &(host, options, expected) in cases {
            let query = "SELECT ssl FROM pg_stat_ssl WHERE pid = pg_backend_pid()";
            let psql = Postgres::ask(&self.url(host, options), query);
            let psql = psql.map_or(Refused, |ssl| if ssl == "t" { Tls } else { Clear });
            assert_eq!([self.link(host, options), psql], [expected; 2], "{host} {options}");
        }
    }
}

#[test]
fn each_mode_connects_as_psql_does() {
    let mut lab = Lab::new();
    lab.server.restart();
    lab.assert_like_psql(&[("db", "sslmode=prefer", Clear), ("db", "sslmode=require", Refused)]);

    let address = lab.address.clone();
    lab.serve(lab.sign(draft("common", &["db", &address])));
    lab.assert_like_psql(&[
        ("db", "sslmode=disable", Clear),
        ("db", "sslmode=allow", Clear),
        ("db", "sslmode=prefer", Tls),
        ("db", "sslsni=0", Tls),
        ("db", "sslmode=prefer&sslrootcert=~/stranger", Clear),
        ("other", "sslmode=require", Tls),
        ("db", "sslmode=require&ssl_max_protocol_version=TLSv1.2", Tls),
        ("db", "sslmode=require&sslrootcert=~/stranger", Refused),
        ("db", "sslmode=require&channel_binding=require", Refused),
        ("db", "sslmode=verify-ca&sslrootcert=~/missing", Refused),
        ("db", "sslmode=verify-ca&sslrootcert=~/stranger", Refused),
        ("other", "sslmode=verify-ca&sslrootcert=~/stranger", Refused),
        ("other", "sslmode=verify-ca&sslrootcert=~/root", Tls),
        ("other", "sslmode=verify-full&sslrootcert=~/root", Refused),
        ("common", "sslmode=verify-full&sslrootcert=~/root", Refused),
        ("db", "sslmode=verify-full&sslrootcert=system", Refused),
        ("db", "sslmode=verify-full&sslrootcert=~/root", Tls),
        (&address, "sslmode=verify-full&sslrootcert=~/root", Tls),
    ]);
    // Here alone it is stricter: an authority with no mode means verify-full.
    assert_eq!(["db", "other"].map(|it| lab.link(it, "sslrootcert=~/root")), [Tls, Refused]);
}

#[test]
fn the_certificates_of_postgresqls_manual_are_taken_and_bad_ones_are_not() {
    let mut lab = Lab::new();
    let full = "sslmode=verify-full&sslrootcert=~/root";
    lab.serve(lab.sign(draft("db", &[])));
    let revoked = RevokedCertParams {
        serial_number: SERIAL.into(),
        revocation_time: date_time_ymd(2001, 1, 1),
        reason_code: None,
        invalidity_date: None,
    };
    let list = CertificateRevocationListParams {
        this_update: date_time_ymd(2001, 1, 1),
        next_update: date_time_ymd(4000, 1, 1),
        crl_number: 1.into(),
        issuing_distribution_point: None,
        revoked_certs: vec![revoked],
        key_identifier_method: KeyIdMethod::Sha256,
    };
    lab.write("revoked", &list.signed_by(&lab.authority).unwrap().pem().unwrap());
    lab.assert_like_psql(&[
        ("db", full, Tls),
        ("other", full, Refused),
        ("other", "sslmode=verify-ca&sslrootcert=~/root&sslcrl=~/revoked", Refused),
    ]);

    let mut expired = draft("db", &["db"]);
    expired.not_after = date_time_ymd(2001, 1, 1);
    lab.serve(lab.sign(expired));
    lab.assert_like_psql(&[("other", "sslmode=verify-ca&sslrootcert=~/root", Refused)]);

    let (own, issuer) = authority("db");
    lab.write("own", &own);
    lab.serve([own, issuer.key().serialize_pem()]);
    lab.assert_like_psql(&[
        ("db", full, Refused),
        ("db", "sslmode=verify-full&sslrootcert=~/own", Tls),
        ("other", "sslmode=verify-full&sslrootcert=~/own", Refused),
    ]);
}

#[test]
fn a_client_logs_in_with_a_certificate_or_with_a_password_that_is_bound_to_the_channel() {
    let mut lab = Lab::new();
    let [certificate, key] = lab.sign(draft("farm", &[]));
    lab.write("certificate", &certificate);
    lab.write("key", &key);
    lab.server.install("root", &std::fs::read_to_string(lab.files.path().join("root")).unwrap());
    lab.server.sql("ALTER SYSTEM SET ssl_ca_file = 'root'");
    lab.server.sql("CREATE ROLE ann SUPERUSER LOGIN PASSWORD 'p@ss'");
    let rules = "local all all trust\nhostssl all farm all cert\nhostssl all ann all scram-sha-256";
    lab.server.install("pg_hba.conf", rules);
    lab.serve(lab.sign(draft("db", &["db"])));
    lab.assert_like_psql(&[
        ("db", "sslmode=require", Refused),
        ("db", "sslmode=require&sslcert=~/certificate&sslkey=~/key", Tls),
        ("db", "sslmode=allow&sslcert=~/certificate&sslkey=~/key", Tls),
        ("db", "user=ann&password=p%40ss&channel_binding=require", Tls),
        ("db", "user=ann&password=wrong", Refused),
    ]);
}
