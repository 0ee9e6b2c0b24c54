//! Repeats that come very late, IDs of earlier formats, and IDs or arguments that were chosen to collide.

use chainkv_core::Settings;
use chainkv_fuzz::{Memory, Rig, config};
use reprise_host::{ConnId, Span};
use std::time::{Duration, Instant};
use xxhash_rust::xxh3::xxh3_64;

const PREFIX: &[u8] = b"\xffchainkv:";
/// Earlier formats expired an ID after this many newer ones.
const IDS_KEPT: u64 = 100_000_000;

#[test]
fn colliding_ids_are_all_remembered_and_no_value_grows_with_their_number() {
    let settings = Settings { checkpoint_bytes: 1 << 16, ..Settings::default() };
    let mut rig = Rig::serving(settings);
    let conn = rig.log_in();
    assert_eq!(rig.ask(conn, "SET alice 1000\n"), "+OK\r\n");
    let mut pay = |number: u32, amount: u8| {
        // With these first eight bytes, XXH3 multiplies the next eight by zero.
        let id = [&b"\xb8\xfe\x6c\x39\x23\xa4\x4b\xbe"[..], format!("{number:.<120}").as_bytes()]
            .concat();
        let front = format!(
            "*6\r\n$8\r\nTRANSFER\r\n$5\r\nalice\r\n$3\r\nbob\r\n$1\r\n{amount}\r\n$2\r\nID\r\n$128\r\n"
        );
        rig.send(conn, &[front.as_bytes(), &id, b"\r\n"].concat());
        rig.ask(conn, "")
    };
    for _ in 0..2 {
        assert!((0..500).all(|number| pay(number, 1) == ":1\r\n"));
    }
    assert!([0, 499].iter().all(|&number| pay(number, 2).starts_with("-ERR")));
    assert_eq!(rig.ask(conn, "GET bob\n"), "$3\r\n500\r\n");

    let recovered = chainkv_core::recover(rig.disks()[0].clone(), &config(0, settings));
    let contents = recovered.unwrap().contents_at(u64::MAX).unwrap();
    let longest = contents.values().map(|value| value.len()).max().unwrap();
    assert!(longest < 32, "a value of {longest} bytes");
}

fn colliding(number: u32) -> Vec<u8> {
    [&b"\xb8\xfe\x6c\x39\x23\xa4\x4b\xbe"[..], format!("{number:08}{:.<112}", "").as_bytes()]
        .concat()
}

fn varint(mut number: u64) -> Vec<u8> {
    let mut bytes = Vec::new();
    while number >= 0x80 {
        bytes.push(number as u8 | 0x80);
        number >>= 7;
    }
    [bytes, vec![number as u8]].concat()
}

/// What format 1 stored for a colliding ID, if it was recorded after as many others.
fn old_record(number: u32) -> Vec<u8> {
    [&varint(128)[..], &colliding(number), &varint(number.into()), &[0, 2, 2]].concat()
}

/// A cluster in which alice pays bob, and whose checkpoints a test may change.
struct Bank(Rig, ConnId);

impl Bank {
    const CHECKPOINT_BYTES: u64 = 1 << 16;

    fn settings() -> Settings {
        Settings { checkpoint_bytes: Bank::CHECKPOINT_BYTES, ..Settings::default() }
    }

    fn new() -> Bank {
        let mut rig = Rig::serving(Bank::settings());
        let conn = rig.log_in();
        rig.ask(conn, "SET alice 1000000\n");
        Bank(rig, conn)
    }

    /// Tries each ID with this amount, and gives the replies.
    fn pay(&mut self, ids: impl IntoIterator<Item = Vec<u8>>, amount: u8) -> String {
        let command = |id: Vec<u8>| {
            let front = format!(
                "*6\r\n$8\r\nTRANSFER\r\n$5\r\nalice\r\n$3\r\nbob\r\n$1\r\n{amount}\r\n$2\r\nID\r\n${}\r\n",
                id.len()
            );
            [front.as_bytes(), &id, b"\r\n"].concat()
        };
        self.0.send(self.1, &ids.into_iter().flat_map(command).collect::<Vec<_>>());
        self.0.ask(self.1, "")
    }

    /// How many of these IDs, which were used with another amount, are still known.
    fn known(&mut self, ids: impl IntoIterator<Item = Vec<u8>>) -> usize {
        self.pay(ids, 2).matches("-ERR").count()
    }

    fn checkpoint(&mut self) {
        let filler = format!("SET filler {}\n", "v".repeat(Bank::CHECKPOINT_BYTES as usize / 2));
        (0..3).for_each(|_| assert_eq!(self.0.ask(self.1, &filler), "+OK\r\n"));
    }

    /// Restarts every node with these reserved keys set, by what follows their prefix.
    fn restart_with(&mut self, keys: &[(&[u8], Vec<u8>)]) {
        self.checkpoint();
        let disks = self.0.disks().map(|disk| Memory::of(disk.files()));
        for disk in &disks {
            let mut engine =
                chainkv_engine::open(disk.clone(), "state", &Settings::default(), 0).unwrap();
            let summary = engine.view().summary().to_vec();
            let change = |(key, value): &(&[u8], Vec<u8>)| {
                ([PREFIX, key].concat().into(), Some(value.clone().into()))
            };
            engine.checkpoint(keys.iter().map(change).collect(), &summary).unwrap();
        }
        self.0 = Rig::boot(disks, Bank::settings()).unwrap();
        self.0.wait(Span::secs(10));
        self.1 = self.0.log_in();
    }

    /// One whose first `count` colliding IDs are in one bucket, as format 1 left them.
    fn overfilled(count: u32) -> Bank {
        let bucket = varint(count.into()).into_iter().chain((0..count).rev().flat_map(old_record));
        let key = &xxh3_64(&colliding(0)).to_le_bytes()[..3];
        let mut bank = Bank::new();
        bank.restart_with(&[(b"", varint(count.into())), (key, bucket.collect())]);
        bank
    }
}

#[test]
fn a_bucket_that_format_1_overfilled_does_not_slow_each_transfer_down() {
    let mut bank = Bank::overfilled(50_000);
    let mut time = |id: fn(u32) -> Vec<u8>| {
        let began = Instant::now();
        assert_eq!(bank.pay((50_000..54_000).map(id), 1), ":1\r\n".repeat(4_000));
        began.elapsed()
    };
    let (ordinary, chosen) = (time(|number| format!("{number:.<128}").into()), time(colliding));
    // To read the whole bucket each time takes several hundred times as long.
    assert!(chosen < 40 * ordinary + Duration::from_secs(10), "{chosen:?} against {ordinary:?}");

    bank.restart_with(&[]);
    assert_eq!(bank.known((0..54_000).step_by(27).chain([49_999]).map(colliding)), 2_001);
    assert_eq!(bank.0.ask(bank.1, "GET bob\n"), "$4\r\n8000\r\n");
}

#[test]
fn no_number_of_newer_ids_makes_a_repeat_pay_again() {
    let mut bank = Bank::new();
    bank.pay((0..300).map(colliding), 1);
    bank.restart_with(&[(b"", varint(1_000 * IDS_KEPT))]);
    for number in 300..350 {
        bank.pay([colliding(number)], 1);
        bank.checkpoint();
    }
    assert_eq!(bank.pay((0..350).map(colliding), 1), ":1\r\n".repeat(350));
    assert_eq!(bank.known((0..350).map(colliding)), 350);
    assert_eq!(bank.0.ask(bank.1, "GET bob\n"), "$3\r\n350\r\n");
}

#[test]
fn ids_that_an_earlier_format_was_about_to_expire_are_kept_for_good() {
    for in_bucket in [20, 100] {
        let mut bank = Bank::overfilled(in_bucket);
        let own_key = [&b"id:"[..], &colliding(in_bucket)].concat();
        let own = [varint(1), old_record(in_bucket)].concat();
        bank.restart_with(&[(b"", varint(IDS_KEPT)), (&own_key, own)]);
        for first in (200..600).step_by(50) {
            bank.pay((first..first + 50).map(colliding), 1);
            bank.checkpoint();
        }
        bank.restart_with(&[]);
        assert_eq!(bank.known((0..=in_bucket).map(colliding)), in_bucket as usize + 1);
    }
}

/// Some replicas had deleted such a record, so all must act as if they had.
#[test]
fn a_record_that_an_earlier_format_was_free_to_delete_counts_as_missing() {
    let mut bank = Bank::new();
    let own_key = [&b"id:"[..], &colliding(0)].concat();
    let own = [varint(1), old_record(0)].concat();
    bank.restart_with(&[(b"", varint(IDS_KEPT + 1)), (&own_key, own)]);
    assert_eq!(bank.known([colliding(0)]), 0);
}

#[test]
fn no_handler_reads_the_disk_for_an_id_with_or_without_old_ones() {
    for mut bank in [Bank::new(), Bank::overfilled(20)] {
        for _ in 0..2 {
            bank.restart_with(&[]);
            bank.0.take_handler_reads();
            for first in (20..320).step_by(100) {
                assert_eq!(bank.pay((first..first + 100).map(colliding), 1), ":1\r\n".repeat(100));
            }
            assert_eq!(bank.0.take_handler_reads(), 0);
        }
    }
}

/// Payees and amounts that have the same XXH3 when alice pays.
const TWINS: [&str; 2] = ["ecndpemhmccobafl 133436", "cgagcekdpoogmknh 300543"];

#[test]
fn an_id_is_refused_for_other_arguments_that_were_chosen_to_collide() {
    let mut bank = Bank::new();
    let [first, second] = TWINS.map(|twin| format!("TRANSFER alice {twin} ID x\n"));
    assert_eq!(bank.0.ask(bank.1, &first), ":1\r\n");
    for _ in 0..2 {
        let reply = bank.0.ask(bank.1, &second);
        assert!(reply.starts_with("-ERR"), "{reply}");
        assert_eq!(bank.0.ask(bank.1, &first), ":1\r\n");
        assert_eq!(bank.0.ask(bank.1, "GET alice\n"), "$6\r\n866564\r\n");
        bank.restart_with(&[]);
    }
}

/// A bank in which format 1 recorded the ID `x` for the first of the twins.
fn with_a_record_of_format_1() -> Bank {
    let hash = xxh3_64(&[&b"\x05alice\x10ecndpemhmccobafl"[..], &varint(2 * 133_436)].concat());
    let bucket = [&b"\x01\x01x\x00"[..], &varint(hash), &[2, 2]].concat();
    let mut bank = Bank::new();
    bank.restart_with(&[(b"", varint(1)), (&xxh3_64(b"x").to_le_bytes()[..3], bucket)]);
    bank
}

#[test]
fn a_record_of_format_1_still_answers_beside_a_new_one() {
    let mut bank = with_a_record_of_format_1();
    let bucket = |id: &[u8]| xxh3_64(id) & 0xff_ffff;
    let mut ids = (0u32..).map(|number| number.to_le_bytes().to_vec());
    let neighbour = ids.find(|id| bucket(id) == bucket(b"x")).unwrap();
    assert_eq!(bank.pay([neighbour.clone()], 1), ":1\r\n");
    bank.restart_with(&[]);

    assert_eq!(bank.0.ask(bank.1, &format!("TRANSFER alice {} ID x\n", TWINS[0])), ":1\r\n");
    assert_eq!(bank.known([b"x".to_vec(), neighbour]), 2);
    assert_eq!(bank.0.ask(bank.1, "GET alice\n"), "$6\r\n999999\r\n");
}

/// That record holds nothing else by which to tell the twins apart.
#[test]
fn arguments_that_collide_with_a_record_of_format_1_move_no_money() {
    let mut bank = with_a_record_of_format_1();
    bank.0.ask(bank.1, &format!("TRANSFER alice {} ID x\n", TWINS[1]));
    assert_eq!(bank.0.ask(bank.1, "GET alice\n"), "$7\r\n1000000\r\n");
}

#[test]
fn a_transaction_and_its_transfers_may_share_a_bucket() {
    let mut bank = Bank::new();
    for _ in 0..2 {
        let id = [b"MULTI\n*2\r\n$2\r\nID\r\n$128\r\n", &colliding(0)[..], b"\r\n"].concat();
        bank.0.send(bank.1, &id);
        bank.pay([1, 2].map(colliding), 1);
        assert_eq!(
            bank.0.ask(bank.1, "INCR bob\nEXEC\n"),
            "+QUEUED\r\n*4\r\n+OK\r\n:1\r\n:1\r\n:3\r\n"
        );
        assert_eq!(bank.known((0..3).map(colliding)), 3);
        bank.restart_with(&[]);
    }
}

#[test]
fn a_long_reply_is_given_again_however_late() {
    let mut bank = Bank::new();
    bank.0.ask(bank.1, &format!("SET long {}\n", "v".repeat(10 << 10)));
    let run = |bank: &mut Bank, id: &str| {
        bank.0.ask(bank.1, &format!("MULTI ID {id}\nGET long\nINCR n\nEXEC\n"))
    };
    let first = run(&mut bank, "first");
    assert!(first.len() > 10 << 10 && first.ends_with(":1\r\n"));
    bank.restart_with(&[(b"", varint(1_000 * IDS_KEPT))]);
    assert!(run(&mut bank, "second").ends_with(":2\r\n"));
    bank.0.ask(bank.1, "DEL long\n");
    bank.checkpoint();
    assert_eq!(run(&mut bank, "first"), first);
}
