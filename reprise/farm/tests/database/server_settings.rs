//! No setting of a PostgreSQL server, database or role makes the farm lose what it acknowledged.

use reprise_farm::api::{NewToken, Role};
use reprise_farm::database::{Database, Error, Trust};
use reprise_farm::fixtures::Postgres;
use std::time::{Duration, Instant};

fn write(db: &Database) -> Result<(), Error> {
    db.create_token(&NewToken::new("Żofia 😀", Role::User)).map(drop)
}

fn refusal<T>(result: Result<T, Error>) -> String {
    match result.map(drop) {
        Err(Error::Setup(why)) => why,
        other => panic!("it was not refused: {other:?}"),
    }
}

#[test]
fn each_form_that_psql_takes_reaches_the_server() {
    let server = Postgres::start();
    write(&Database::open(&server.url()).unwrap()).unwrap();
    let options = [
        "keepalives_count=3",
        "target_session_attrs=primary",
        "client_encoding=LATIN1",
        "fallback_application_name=farm",
        "sslcompression=0",
        "krbsrvname=postgres",
        "ssl=true",
    ];
    let urls = options.map(|option| format!("{}?{option}", server.url()));
    let pairs = format!("host='{}' user=farm dbname=postgres", server.socket_folder().display());
    for form in urls.iter().chain([&pairs]) {
        assert!(Postgres::ask(form, "SELECT 1").is_some(), "psql refuses {form}");
        let tokens = Database::open(form).unwrap().tokens().unwrap();
        assert_eq!(tokens[0].name, "Żofia 😀", "{form}");
    }
}

#[test]
fn no_setting_gets_a_commit_acknowledged_that_no_standby_has() {
    let primary = Postgres::start();
    Database::open(&primary.url()).unwrap();
    primary.sql("ALTER ROLE farm SET client_min_messages = error");
    primary.sql("ALTER DATABASE postgres SET synchronous_commit = local");
    let mut standby = primary.standby();
    primary.wait_for_standbys();
    let db = Database::open(&primary.url()).unwrap();
    write(&db).unwrap();

    standby.crash();
    std::thread::scope(|scope| {
        let written = scope.spawn(|| write(&db));
        let cancel =
            "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
        primary.until(cancel, "t");
        assert!(matches!(written.join().unwrap(), Err(Error::Unavailable(_))));
    });
}

#[test]
fn a_server_that_could_lose_a_commit_is_refused_unless_the_operator_vouches_for_it() {
    let server = Postgres::start();
    let running = Database::open(&server.url()).unwrap();
    for (name, value) in
        [("fsync", "off"), ("full_page_writes", "off"), ("zero_damaged_pages", "on")]
    {
        let usual = server.sql(&format!("SHOW {name}"));
        let set = |value: &str| {
            server.sql(&format!("ALTER SYSTEM SET {name} = {value}"));
            server.sql("SELECT pg_reload_conf()");
            server.until(&format!("SHOW {name}"), value);
        };
        set(value);
        let before = running.tokens().unwrap().len();
        assert!(refusal(Database::open(&server.url())).contains(name));
        assert!(refusal(write(&running)).contains(name));
        assert_eq!(running.tokens().unwrap().len(), before);
        let trust = Trust { durability: true, ..Trust::default() };
        write(&Database::open_with(&server.url(), trust).unwrap()).unwrap();
        set(&usual);
        write(&running).unwrap();
    }
}

#[test]
fn a_farm_that_would_fail_over_to_an_asynchronous_standby_is_refused() {
    let primary = Postgres::start();
    primary.sql("CREATE ROLE plain LOGIN; CREATE SCHEMA AUTHORIZATION plain");
    let standby = primary.standby();
    primary.until("SELECT sync_state FROM pg_stat_replication", "async");
    let both = Postgres::url_of(&[&primary, &standby]) + "?user=plain";
    assert!(refusal(Database::open(&both)).contains("synchronous_standby_names"));
    primary.wait_for_standbys();
    assert!(refusal(Database::open(&both)).contains("GRANT pg_read_all_stats"));
    primary.sql("GRANT pg_read_all_stats TO plain");
    write(&Database::open(&both).unwrap()).unwrap();
}

#[test]
fn an_encoding_that_cannot_hold_every_text_is_refused_and_a_roles_own_is_overruled() {
    let server = Postgres::start();
    server.sql("CREATE DATABASE latin ENCODING LATIN1 TEMPLATE template0");
    assert!(refusal(Database::open(&(server.url() + "?dbname=latin"))).contains("UTF8"));

    server.sql("ALTER ROLE farm SET client_encoding = LATIN1");
    write(&Database::open(&server.url()).unwrap()).unwrap();
    assert_eq!(server.sql("SELECT length(name) FROM tokens"), "7");
}

#[test]
fn a_new_schema_at_the_front_of_the_search_path_does_not_hide_the_farm() {
    let server = Postgres::start();
    write(&Database::open(&server.url()).unwrap()).unwrap();
    server.sql("CREATE SCHEMA farm");
    assert_eq!(Database::open(&server.url()).unwrap().tokens().unwrap().len(), 1);
}

#[test]
fn a_roles_timeout_does_not_cut_a_write_short() {
    let server = Postgres::start();
    Database::open(&server.url()).unwrap();
    server.sql(
        "CREATE FUNCTION slowly() RETURNS trigger LANGUAGE plpgsql
             AS 'BEGIN PERFORM pg_sleep(1.1); RETURN NEW; END';
         CREATE TRIGGER slowly BEFORE INSERT ON tokens FOR EACH ROW EXECUTE FUNCTION slowly();
         ALTER ROLE farm SET statement_timeout = '1s'",
    );
    write(&Database::open(&server.url()).unwrap()).unwrap();
}

#[test]
fn a_coordinator_that_computes_in_its_transaction_keeps_it() {
    let server = Postgres::start();
    // That is longer than a writer may be silent.
    let compute = || {
        let start = Instant::now();
        while start.elapsed() < Duration::from_secs(5) {
            std::hint::spin_loop();
        }
    };
    Database::open(&server.url()).unwrap().while_locked(None, compute).unwrap();
}
