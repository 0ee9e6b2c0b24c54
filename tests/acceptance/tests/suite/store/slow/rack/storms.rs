//! Random faults of every kind, several at once, under random small settings.

use super::*;

fn draw_settings() -> Settings {
    vec![
        ("checkpoint_bytes", pick(&[8192, 65536, 1 << 20])),
        ("checkpoint_keys", pick(&[64, 1024, 262_144])),
        ("segment_bytes", pick(&[4096, 65536, 1 << 20])),
        ("log_retain_bytes", pick(&[0, 65536, 4 << 20])),
        ("log_pin_bytes", pick(&[1 << 20, 8 << 30])),
        ("cache_bytes", pick(&[16384, 1 << 20, 64 << 20])),
        ("background_bytes", pick(&[0, 0, 128 << 20])),
        ("chunk_bytes", pick(&[4096, 65536, 1 << 20])),
        ("table_bytes", pick(&[4096, 65536, 2 << 20])),
        ("level_ratio", pick(&[2, 4, 8])),
        ("window_entries", pick(&[4, 256])),
        ("lanes", pick(&[1, 4, 16])),
        ("request_keys", pick(&[16, 512, 512])),
        ("retry_ms", pick(&[100, 500])),
        ("silence_ms", pick(&[750, 1250])),
        ("join_lag_entries", pick(&[16, 256, 100_000])),
    ]
}

fn through_a_storm(shape: Shape) {
    let settings =
        [draw_settings(), vec![("request_timeout_ms", pick(&[500, 1500, 4250, 4250]))]].concat();
    let (nodes_differ, sync_micros) = (chance(0.5), pick(&[1, 300, 3000]));
    note(format_args!("{shape:?}, {settings:?}, nodes differ: {nodes_differ}"));
    let own_settings = if nodes_differ { draw_settings } else { Vec::new };
    let options = Options {
        own_settings,
        sync_micros,
        false_clocks: true,
        disk_mib: 2048,
        ..Options::with(&settings)
    };
    let cluster = options.found();
    let (ballast, load) =
        (Ballast { keys: 10_000, bytes: 200 }.write(cluster), shape.load(cluster));
    let undamaged = storm(cluster, 50.0, chance(0.5));
    load.slow_to(100);
    cluster.settle();
    ballast.check(cluster);
    load.finish(&undamaged);
}

#[test]
fn no_answer_is_wrong_and_each_replica_ends_with_every_write() {
    in_a_rack(|| {
        let (keys, value_bytes) = (pick(&[20, 2000, 50_000]), pick(&[50, 500]));
        through_a_storm(Shape { groups: 2, keys, value_bytes, ..Shape::at(pick(&[6000, 25_000])) });
    });
}

#[test]
fn so_it_is_with_values_so_long_that_requests_are_answered_in_parts() {
    in_a_rack(|| {
        let (keys, depths) = (pick(&[20, 200]), &[1, 4, 30, 200]);
        through_a_storm(Shape { groups: 2, keys, value_bytes: 65_000, depths, ..Shape::at(1500) });
    });
}
