//! Transfer IDs that were chosen to share a bucket.

use chainkv_core::Settings;
use chainkv_fuzz::{Rig, config};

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
    assert!((4_000..5_000).contains(&longest), "a value of {longest} bytes");
}
