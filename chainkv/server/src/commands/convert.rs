//! `chainkv inspect` and `chainkv convert`.

use super::backup::open;
use crate::config::NodeFile;
use crate::credentials::random;
use anyhow::{Context, Result, ensure};
use chainkv_core::segment_number;
use chainkv_old_formats::{OldReplica, Relation};
use reprise_host::Disk;
use reprise_host::os::Directory;
use std::cmp::Ordering;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

const CHAINS_SHOWN: usize = 6;
const TORN_ADVICE: &str = "A crash leaves such an end, but so may damage; prefer a member whose log ends later, if there is one.";

/// Show what stopped nodes' directories or backups of disk format 1 hold, to choose one to convert
///
/// It changes nothing. Given several, it also compares their logs. The exit status is 1 if one of
/// them cannot be read.
#[derive(clap::Args)]
pub struct InspectArguments {
    /// A data directory, a backup, or a copy of either
    #[arg(value_name = "FOLDER", required = true)]
    folders: Vec<PathBuf>,
}

/// Fill a stopped node's empty directory from its old one of disk format 1
///
/// That format does not record which history a directory holds, so you choose. Stop all five nodes,
/// move their directories away, and compare those with `chainkv inspect`. Convert ONE, start all
/// five, and run `chainkv recover`. The old directory is only read. If this command is interrupted,
/// run it again.
#[derive(clap::Args)]
pub struct ConvertArguments {
    /// The configuration, in TOML, of the node whose directory it was
    file: PathBuf,
    /// Where the old directory is now
    old: PathBuf,
    /// The old directories of the other members of its last chain, or copies of them. They show
    /// whether its log is whole, and are needed unless the node made a planned stop
    #[arg(value_name = "OTHER")]
    others: Vec<PathBuf>,
    /// Accept a log as far as it is sound, though it may lack acknowledged writes
    // Saves what there is. Off because acknowledged writes may be missing. Use it when no directory
    // of that history is sound, or a member's is gone. See journal/format-1-is-converted-offline.md.
    #[arg(long)]
    salvage: bool,
}

pub fn inspect(InspectArguments { folders }: &InspectArguments) -> Result<ExitCode> {
    let directories = folders.iter().map(|it| open(it)).collect::<Result<Vec<_>>>()?;
    let replicas: Vec<_> = directories.iter().map(|it| OldReplica::read(it)).collect();
    for (folder, replica) in folders.iter().zip(&replicas) {
        println!("{}", folder.display());
        match replica {
            Err(error) => println!("  CANNOT BE READ: {error}"),
            Ok(replica) => {
                describe(folder, replica)?;
                for (name, other) in folders.iter().zip(&replicas).filter(|it| it.0 != folder) {
                    if let Ok(other) = other {
                        println!("  {} {}", phrase(replica.relation_to(other)), name.display());
                    }
                }
            }
        }
        println!();
    }
    println!(
        "Choose a member of the chain that served last; each holds every write that it acknowledged.\n\
         Go by when they were written. A directory from before a `recover` may have higher epochs."
    );
    Ok(ExitCode::from(u8::from(replicas.iter().any(Result::is_err))))
}

fn describe(folder: &Path, replica: &OldReplica<'_>) -> Result<()> {
    let (OldReplica { format, cluster, node, .. }, contents) = (replica, replica.contents());
    let chains = replica.chains().into_iter().rev().take(CHAINS_SHOWN);
    let chains: Vec<_> = chains.map(|chain| format!("{:?} {chain}", chain.epoch)).collect();
    println!("  node {} of cluster {cluster:016x}, in format {format}", node.0);
    println!("  log last written: {}", last_written(folder)?);
    println!("  log ends at: {:?}", contents.last_position());
    println!("  chains, latest first: {}", chains.join(", "));
    println!(
        "  about {} keys and transfer IDs in its checkpoint, and {} log entries after that",
        contents.keys.keys_estimate(),
        contents.entries.len()
    );
    if contents.blank {
        println!("  BLANK: it has been in no chain, and may hold only a part of a copy");
    }
    if let Some(damage) = replica.damage() {
        println!("  DAMAGED: {damage}, and later writes may be missing");
    } else if let Some(end) = replica.torn_end() {
        println!("  TORN: {end}. {TORN_ADVICE}");
    }
    Ok(())
}

fn last_written(folder: &Path) -> Result<String> {
    let mut latest = None;
    for file in std::fs::read_dir(folder)? {
        let file = file?;
        if file.file_name().to_str().and_then(segment_number).is_some() {
            latest = latest.max(Some(file.metadata()?.modified()?));
        }
    }
    Ok(latest.map_or("never".into(), |time| humantime::format_rfc3339_seconds(time).to_string()))
}

fn phrase(relation: Relation) -> &'static str {
    match relation {
        Relation::SameHistory(Ordering::Less) => "is an earlier state of",
        Relation::SameHistory(Ordering::Equal) => "holds the same as",
        Relation::SameHistory(Ordering::Greater) => "is a later state of",
        Relation::Diverged => "has DIVERGED from",
        Relation::Unknown => "has no part of its log in common with, and MAY HAVE DIVERGED from,",
    }
}

pub fn convert(arguments: &ConvertArguments) -> Result<ExitCode> {
    let ConvertArguments { file, old, others, salvage } = arguments;
    let (setup, config) = NodeFile::load(file)?;
    let source = open(old)?;
    ensure!(
        setup.directory.canonicalize().ok() != Some(old.canonicalize()?),
        "{} is the node's own directory; move it away, and give its new place",
        old.display()
    );
    let data = Arc::new(Directory::lock(&setup.directory).context("stop the node first")?);
    let failed = || format!("nothing was converted into {}", setup.directory.display());
    let replica = OldReplica::read(&source).with_context(failed)?;
    let directories = others.iter().map(|folder| open(folder)).collect::<Result<Vec<_>>>()?;
    let read = |(folder, directory): (&PathBuf, _)| {
        OldReplica::read(directory).with_context(|| format!("cannot read {}", folder.display()))
    };
    let disks = directories.iter().map(|directory| directory as &dyn Disk);
    let others = others.iter().zip(disks).map(read).collect::<Result<Vec<_>>>()?;
    let (position, _) =
        replica.convert(&others, data, &config, *salvage, &mut random).with_context(failed)?;
    println!(
        "Converted node {}. Its log ends at {position:?}.\n\
         Start it, start the other four on EMPTY directories, and run `chainkv recover`.\n\
         Keep all five old directories until you have checked the data.",
        setup.node.0
    );
    if let Some(doubt) = replica.doubt(&others)? {
        eprintln!("warning: {doubt}, so the data MAY LACK acknowledged writes.");
    } else if let Some(end) = replica.torn_end() {
        eprintln!("warning: {end}. {TORN_ADVICE}");
    }
    Ok(ExitCode::SUCCESS)
}
