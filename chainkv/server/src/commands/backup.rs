//! `chainkv backup`, `chainkv verify` and `chainkv restore`.

use crate::config::NodeFile;
use crate::credentials::random;
use anyhow::{Context, Result, anyhow, ensure};
use chainkv_core::engine::{FileId, StorageError};
use chainkv_core::{Backup, BackupError, Provenance};
use chainkv_old_formats::{OldReplica, is_old};
use reprise_host::os::{Directory, Setup, run_tool};
use reprise_host::{Disk, Host, Span};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

/// Copy a running cluster's data into a new folder
///
/// The exit status is 0 only if the copy holds every write that was acknowledged before this
/// command began. A chain must be serving, and the nodes' peer ports within reach. If it is
/// interrupted, run it again: it keeps what it has copied.
#[derive(clap::Args)]
pub struct BackupArguments {
    #[command(flatten)]
    paths: Paths,
    /// An earlier backup on the same file system, made with the same FILE. What it has is hard-linked,
    /// and not fetched. Either folder can be deleted without harm to the other
    #[arg(long, value_name = "FOLDER", conflicts_with = "salvage")]
    since: Option<PathBuf>,
    /// Ask no other node, and save what the stopped node's directory holds, which may lack acknowledged writes
    // Saves a copy when no chain serves. Off because such a copy can lack acknowledged writes: 42
    // of 100, and all 100, in the audit. Use it only for what is left of a dead cluster. The gain
    // was not measured. See journal/bugs/operator-6-incomplete-backup.md.
    #[arg(long)]
    salvage: bool,
    /// How long to wait for a chain to answer. A silent source then gets a third of that
    #[arg(long, value_name = "SECONDS", default_value_t = 20, conflicts_with = "salvage")]
    wait: u32,
}

/// Fill a stopped node's empty directory from its backup, unless that is damaged
#[derive(clap::Args)]
pub struct RestoreArguments {
    #[command(flatten)]
    paths: Paths,
    /// Accept a backup that was made with --salvage
    // Makes such a copy usable. Off so that nobody takes it for a complete one. Use it when there
    // is no better backup. The gain was not measured. See
    // journal/bugs/operator-6-incomplete-backup.md.
    #[arg(long)]
    salvage: bool,
}

/// Read all of a backup, and exit with 0 only if it is complete and undamaged
#[derive(clap::Args)]
pub struct VerifyArguments {
    /// The backup's folder
    backup: PathBuf,
}

#[derive(clap::Args)]
struct Paths {
    /// The configuration of the node that the backup is for, in TOML
    file: PathBuf,
    /// The backup's folder
    backup: PathBuf,
}

pub fn back_up(arguments: &BackupArguments) -> Result<ExitCode> {
    let Paths { file, backup } = &arguments.paths;
    let (setup, config) = NodeFile::load(file)?;
    let made = if arguments.salvage {
        let data = open(&setup.directory)?;
        ensure!(
            !is_old(&data)?,
            "{} has files of an earlier format. Back it up with the program that wrote it, or first run \
             `chainkv serve`, which upgrades it or says how to convert it",
            setup.directory.display()
        );
        chainkv_core::salvage(&data, Arc::new(Directory::lock(backup)?), &config)
    } else {
        let setup = Setup { directory: backup.clone(), ..setup.clone() };
        let patience = Span::secs(arguments.wait.into());
        let begin = |host: &mut dyn Host| -> Result<Backup> {
            let mut begun = Backup::begin(host, config, patience)?;
            if let Some(earlier) = &arguments.since {
                link_tables(earlier, backup)?;
                begun.prefer_lender_of(&open(earlier)?)?;
            }
            Ok(begun)
        };
        run_tool(&setup, begin, Backup::is_over)??.finish()
    };
    let position = made
        .map_err(|error| match (&error, &arguments.since) {
            (BackupError::Storage(StorageError::Damaged(_)), Some(earlier)) => anyhow!(
                "{error}. {} is probably damaged: verify it, and run this again without --since",
                earlier.display()
            ),
            _ => advise(error),
        })
        .with_context(|| format!("no backup was made in {}", backup.display()))?;
    println!(
        "Backed up to {}, and read all of the copy. Its log ends at {position:?}.",
        backup.display()
    );
    if arguments.salvage {
        eprintln!(
            "warning: this copy MAY LACK acknowledged writes. `restore` will need --salvage."
        );
    } else {
        println!("It holds every write acknowledged before the backup began.");
    }
    Ok(ExitCode::SUCCESS)
}

fn link_tables(earlier: &Path, backup: &Path) -> Result<()> {
    for name in open(earlier)?.list()? {
        if FileId::from_name(&name).is_some() && !backup.join(&name).exists() {
            std::fs::hard_link(earlier.join(&name), backup.join(&name))
                .with_context(|| format!("cannot link to the files of {}", earlier.display()))?;
        }
    }
    Ok(())
}

/// Opens a folder that is only to be read.
pub fn open(folder: &Path) -> Result<Directory> {
    ensure!(folder.is_dir(), "there is no folder {}", folder.display());
    Directory::lock_to_read(folder).context("stop the node first, or let the backup end")
}

pub fn verify(VerifyArguments { backup }: &VerifyArguments) -> Result<ExitCode> {
    let provenance = chainkv_core::verify_backup(&open(backup)?)?;
    ensure!(
        provenance == Provenance::Confirmed,
        "every file is undamaged, but no cluster confirmed this backup, so it may lack acknowledged writes"
    );
    println!("Every file is undamaged. It holds every write acknowledged before it began.");
    Ok(ExitCode::SUCCESS)
}

pub fn restore(arguments: &RestoreArguments) -> Result<ExitCode> {
    let Paths { file, backup } = &arguments.paths;
    let (setup, config) = NodeFile::load(file)?;
    let source = open(backup)?;
    let data = Arc::new(Directory::lock(&setup.directory).context("stop the node first")?);
    let restored = if chainkv_core::is_backup(&source)? && is_old(&source)? {
        let old = OldReplica::read(&source).map_err(BackupError::from);
        old.and_then(|old| old.convert(&[], data, &config, arguments.salvage, &mut random))
    } else {
        chainkv_core::restore(&source, data, &config, arguments.salvage)
    };
    let (position, provenance) = restored
        .map_err(advise)
        .with_context(|| format!("nothing was restored to {}", setup.directory.display()))?;
    println!(
        "Restored node {}. Its log ends at {position:?}.\n\
         Start it, start the other four on EMPTY directories, and run `chainkv recover`.",
        setup.node.0
    );
    match provenance {
        Provenance::Confirmed => {}
        Provenance::Salvaged => eprintln!("warning: this backup MAY LACK acknowledged writes."),
        Provenance::Unrecorded => eprintln!(
            "note: an earlier version made this backup, and did not check it against the cluster."
        ),
    }
    Ok(ExitCode::SUCCESS)
}

/// Adds what the operator can do about it.
fn advise(error: BackupError) -> anyhow::Error {
    let advice = match error {
        BackupError::NoChain => {
            "See `chainkv status`. If the nodes run an earlier version, back up with the program that they run. \
             If the cluster is lost, --salvage saves what this directory holds"
        }
        BackupError::Incomplete => {
            "A node with no room for a checkpoint sends nothing, so check the disks' free space. \
             See `chainkv status`, and run this again, perhaps with a longer --wait"
        }
        BackupError::Blank => {
            "Start the node, wait until `chainkv status` exits with 0, stop it, and try again"
        }
        BackupError::Salvaged => "To restore it all the same, add --salvage",
        BackupError::NotEmpty | BackupError::Storage(_) => return error.into(),
    };
    anyhow!("{error}. {advice}")
}
