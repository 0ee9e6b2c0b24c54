//! What the nodes' processes have used, as the kernel counts it.

use anyhow::{Context, Result};
use std::fs;

/// The unit of processor time in `/proc`.
const TICK_MICROS: u64 = 10_000;

/// The microseconds of processor time, and the bytes read from and written to the disk, of them all.
pub fn total(pids: impl Iterator<Item = u32>) -> Result<[u64; 3]> {
    let mut total = [0; 3];
    for pid in pids {
        let stat = fs::read_to_string(format!("/proc/{pid}/stat"))?;
        let after_name = stat.rsplit_once(')').context("a process has a name")?.1;
        for ticks in after_name.split_whitespace().skip(11).take(2) {
            total[0] += ticks.parse::<u64>()? * TICK_MICROS;
        }
        for line in fs::read_to_string(format!("/proc/{pid}/io"))?.lines() {
            match line.split_once(": ") {
                Some(("read_bytes", bytes)) => total[1] += bytes.parse::<u64>()?,
                Some(("write_bytes", bytes)) => total[2] += bytes.parse::<u64>()?,
                _ => {}
            }
        }
    }
    Ok(total)
}
