//! A log file, through recovery and the execution of its entries.

use crate::Rig;
use crate::disk::Memory;
use crate::rig::config;
use chainkv_core::{SegmentFormat, Settings};
use std::sync::{Arc, LazyLock};

const LOG: &str = "log.000000000001";

/// A real node's engine file, which is empty, and its log.
static FILES: LazyLock<[Vec<u8>; 2]> = LazyLock::new(|| {
    let mut rig = Rig::serving(Settings::default());
    let conn = rig.log_in();
    rig.ask(conn, "MSET a 5 b 2\nTRANSFER a b 1 ID x\nGET a\nSET c d NX\nINCR a\nDEL b\n");
    rig.ask(conn, "MULTI ID y\nTRANSFER a b 1\nGET a\nEXEC\n");
    ["state", LOG].map(|name| rig.world.disks[0].get(name))
});

/// After a first byte that is even, the input is the file. After an odd one it is bodies of
/// batches, each after two bytes with its length, and they are given frames with true checksums.
pub fn run(input: &[u8]) {
    let Some((manner, bytes)) = input.split_first() else { return };
    let disk = Arc::new(Memory::default());
    disk.put("state", FILES[0].clone());
    disk.put(LOG, if manner & 1 == 0 { bytes.into() } else { frame(bytes) });
    let config = config(0, Settings::default());
    // Calling the log damaged is a fine answer. Whatever is accepted must be so again.
    if let Ok(recovered) = chainkv_core::recover(disk.clone(), &config) {
        let (last_position, entries) = (recovered.last_position, recovered.entries.clone());
        recovered.contents_at(u64::MAX).expect("an accepted log can be applied");
        let again = chainkv_core::recover(disk, &config).expect("recovery did no damage");
        assert_eq!((again.last_position, again.entries), (last_position, entries));
    }
}

fn format() -> SegmentFormat {
    SegmentFormat::from_header(&FILES[1], 1).ok().flatten().expect("a real log has a header")
}

fn frame(mut bodies: &[u8]) -> Vec<u8> {
    let (mut log, mut frame) = (FILES[1][..format().first_offset()].to_vec(), Vec::new());
    while let Some((&length, rest)) = bodies.split_first_chunk() {
        let body;
        (body, bodies) = rest.split_at(rest.len().min(u16::from_le_bytes(length).into()));
        format().frame(log.len() as u64, &mut frame, |buffer| buffer.extend(body));
        log.extend(&frame);
    }
    log
}

/// That real log, in both forms.
pub fn examples() -> Vec<Vec<u8>> {
    let (log, mut bodies, mut offset) = (&FILES[1], vec![1], format().first_offset());
    while let Some((body, size)) = format().body(&log[offset..], offset as u64) {
        bodies.extend(u16::try_from(body.len()).expect("the batches are small").to_le_bytes());
        bodies.extend(body);
        offset += size;
    }
    assert!(
        frame(&bodies[1..]) == log[..offset] && bodies.len() > 1,
        "the log's format has changed"
    );
    vec![[&[0], &log[..offset]].concat(), bodies]
}
