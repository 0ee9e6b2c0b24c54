//! `chainkv move`.

use crate::config::NodeFile;
use anyhow::{Context, Result, ensure};
use chainkv_core::Seat;
use reprise_host::os::{Directory, replace_file};
use reprise_host::{Disk, DiskError};
use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use xxhash_rust::xxh3::xxh3_64;

/// The file in which a seat travels with its data directory: a checksum, and then its bytes.
const HANDOVER: &str = "seat.moving";
/// Its name until the original has been erased. No copy may take it before, or two machines would sign alike.
const LEAVING: &str = "seat.leaving";

/// Move a node's data directory to another machine or path
///
/// Stop the node, and run `move out` with its file. Copy the directory. Then run `move in` with the
/// new file, on exactly one copy. The cluster takes that copy for the node's own machine, and the
/// original for a stranger. Any number of nodes can move at once in this way. Run both steps as the
/// user that the node runs as.
#[derive(clap::Args)]
pub struct Arguments {
    step: Step,
    /// The node's configuration, in TOML
    file: PathBuf,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Step {
    /// Put the machine's seat into the directory, and erase it here
    Out,
    /// Give that seat to this machine
    In,
}

/// Whether the directory is between the two steps.
pub fn is_moving(disk: &dyn Disk) -> Result<bool, DiskError> {
    Ok(disk.list()?.iter().any(|name| name == HANDOVER || name == LEAVING))
}

/// Either step may be interrupted and run again.
pub fn run(Arguments { step, file }: &Arguments) -> Result<ExitCode> {
    let (setup, _) = NodeFile::load(file)?;
    let shown = setup.directory.display();
    ensure!(setup.directory.is_dir(), "there is no directory {shown}");
    // The lock shows that the node's process has ended, and does not merely hang.
    let disk = Directory::lock(&setup.directory)?;
    let seat = crate::seat::locate(file, &setup);
    let [handover, leaving] = [HANDOVER, LEAVING].map(|name| setup.directory.join(name));
    match step {
        Step::Out => {
            if !is_moving(&disk)? {
                crate::seat::upgrade(&seat, file, &setup, &disk)?;
                let bytes = seat.read()?;
                ensure!(
                    Seat::decode(&bytes).is_some(),
                    "{} is no seat of {shown}, so there is nothing to hand over",
                    seat.path().display()
                );
                write_handover(&leaving, &bytes)?;
            }
            seat.erase()?;
            if leaving.try_exists()? {
                disk.rename(LEAVING, HANDOVER)?;
            }
            disk.sync()?;
            println!(
                "Copy {shown}, and run `chainkv move in` for one copy. No copy serves before that."
            );
        }
        Step::In => {
            ensure!(
                is_moving(&disk)?,
                "{shown} is not moving; run `chainkv move out` before you copy it"
            );
            ensure!(
                !leaving.try_exists()?,
                "`chainkv move out` was interrupted; run it again on the original, and copy that again"
            );
            seat.write(&read_handover(&handover)?)?;
            disk.remove(HANDOVER)?;
            disk.sync()?;
            println!("Start the node, and delete every other copy of its directory.");
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn write_handover(path: &Path, seat: &[u8]) -> Result<()> {
    let contents = [&xxh3_64(seat).to_le_bytes(), seat].concat();
    replace_file(path, |file| file.write_all(&contents))
        .with_context(|| format!("cannot write {}", path.display()))
}

fn read_handover(path: &Path) -> Result<Vec<u8>> {
    let contents = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let is_sound = |(checksum, seat): &(&[u8; 8], &[u8])| **checksum == xxh3_64(seat).to_le_bytes();
    let (_, seat) = contents
        .split_first_chunk()
        .filter(is_sound)
        .with_context(|| format!("{} is damaged; copy the directory again", path.display()))?;
    Ok(seat.into())
}
