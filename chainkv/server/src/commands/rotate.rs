//! `chainkv rotate`. The new credentials wait in a folder of their own. Each step copies from there,
//! and then leaves a mark, so that one which was interrupted can be run again.

use super::init::NODE_FILE;
use crate::config::{NodeFile, split_address};
use crate::credentials::{
    AUTHORITY, AUTHORITY_KEY, Authority, METRICS_TOKEN, OPERATOR_PASSWORD, PASSWORD, random_hex,
    second_of, write_private,
};
use anyhow::{Context, Result, ensure};
use chainkv_core::NODES;
use rcgen::KeyPair;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

const SECRETS: [&str; 3] = [PASSWORD, OPERATOR_PASSWORD, METRICS_TOKEN];
const NEXT: &str = "next";
/// In that folder: the old authority's certificate and the new one's. It is written last.
const BOTH_AUTHORITIES: &str = "both.crt";
const PREPARED: &str = "prepared";
const SWITCHED: &str = "switched";

/// Replace the certificates and passwords in the folder that `chainkv init` wrote
///
/// It takes three steps. After each, copy the nodes' folders to their machines, and restart one
/// node at a time. The cluster serves throughout.
#[derive(clap::Args)]
pub struct Arguments {
    step: Step,
    /// The folder that `chainkv init` wrote
    #[arg(long)]
    dir: PathBuf,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Step {
    /// Make a new authority and passwords, which nodes accept beside the old
    Prepare,
    /// Give the nodes new keys, and certificates from the new authority
    Switch,
    /// Accept the old authority and passwords no longer
    Finish,
}

pub fn run(Arguments { step, dir }: &Arguments) -> Result<ExitCode> {
    ensure!(
        dir.join(AUTHORITY_KEY).exists(),
        "{} has no {AUTHORITY_KEY}; give the folder that `chainkv init` wrote",
        dir.display()
    );
    let read = |node| {
        let folder = dir.join(format!("node{node}"));
        let file = NodeFile::read(&folder.join(NODE_FILE))
            .with_context(|| format!("cannot use {}", folder.join(NODE_FILE).display()))?;
        Ok((folder, file))
    };
    let rotation =
        Rotation { dir, next: dir.join(NEXT), nodes: (0..NODES).map(read).collect::<Result<_>>()? };
    let then = match step {
        Step::Prepare => rotation.prepare().map(
            |()| "Give out the new `client` and `operator`. Only then run `chainkv rotate switch`.",
        ),
        Step::Switch => rotation.switch().map(
            |()| "Give every operator the new `operator` folder. Then run `chainkv rotate finish`.",
        ),
        Step::Finish => rotation.finish().map(
            |()| "Give out `client` and `operator` again, so that nobody trusts the old authority.",
        ),
    }?;
    println!(
        "1. For one node at a time: copy {}/nodeN over the folder on its machine, restart it with\n   \
            SIGTERM, and wait until `chainkv status` exits with 0.\n\
         2. {then}",
        dir.display()
    );
    Ok(ExitCode::SUCCESS)
}

struct Rotation<'a> {
    dir: &'a Path,
    next: PathBuf,
    /// Each node's folder and configuration.
    nodes: Vec<(PathBuf, NodeFile)>,
}

impl Rotation<'_> {
    fn prepare(&self) -> Result<()> {
        ensure!(!self.has(SWITCHED), "a rotation is under way; run `chainkv rotate finish` first");
        if !self.has(BOTH_AUTHORITIES) {
            self.generate()?;
        }
        self.trust(BOTH_AUTHORITIES)?;
        for name in SECRETS {
            for (folder, _) in &self.nodes {
                self.copy(name, &second_of(&folder.join(name)))?;
            }
            if name != OPERATOR_PASSWORD {
                self.copy(name, &self.dir.join("client").join(name))?;
            }
        }
        write_private(&self.next.join(PREPARED), "")
    }

    fn generate(&self) -> Result<()> {
        let (next, authority) = (&self.next, self.authority(KeyPair::generate()?));
        std::fs::create_dir_all(next)?;
        for name in SECRETS {
            write_private(&next.join(name), &(random_hex::<24>()? + "\n"))?;
        }
        let certificate = authority.certificate()?;
        write_private(&next.join(AUTHORITY_KEY), &authority.key.serialize_pem())?;
        write_private(&next.join(AUTHORITY), &certificate)?;
        write_private(
            &next.join(BOTH_AUTHORITIES),
            &(certificate + &read(&self.nodes[0].0.join(AUTHORITY))?),
        )
    }

    fn switch(&self) -> Result<()> {
        ensure!(self.has(PREPARED), "run `chainkv rotate prepare` first");
        let authority = self.authority(KeyPair::from_pem(&read(&self.next.join(AUTHORITY_KEY))?)?);
        for (node, (folder, file)) in self.nodes.iter().enumerate() {
            let address = file.peers.as_ref().and_then(|peers| peers.get(node));
            let (host, _) =
                split_address(address.context("each node's file must list five `peers`")?)?;
            authority.certify(node, host, folder)?;
        }
        for name in SECRETS {
            self.copy(name, &self.dir.join("operator").join(name))?;
        }
        self.copy(AUTHORITY_KEY, &self.dir.join(AUTHORITY_KEY))?;
        write_private(&self.next.join(SWITCHED), "")
    }

    fn finish(&self) -> Result<()> {
        ensure!(
            self.has(SWITCHED),
            "run `chainkv rotate prepare` and `chainkv rotate switch` first"
        );
        self.trust(AUTHORITY)?;
        for (folder, _) in &self.nodes {
            for name in SECRETS {
                self.copy(name, &folder.join(name))?;
                write_private(&second_of(&folder.join(name)), "")?;
            }
        }
        // Part of the folder would look like a rotation that is under way.
        let spent = self.dir.join(format!("spent-{}", random_hex::<4>()?));
        std::fs::rename(&self.next, &spent)?;
        Ok(std::fs::remove_dir_all(spent)?)
    }

    fn authority(&self, key: KeyPair) -> Authority {
        Authority::new(&self.nodes[0].1.cluster, key)
    }

    fn has(&self, name: &str) -> bool {
        self.next.join(name).exists()
    }

    /// Has everyone trust the authorities in this file.
    fn trust(&self, name: &str) -> Result<()> {
        let users = ["client", "operator"].map(|user| self.dir.join(user));
        let mut folders = self.nodes.iter().map(|(folder, _)| folder).chain(&users);
        folders.try_for_each(|folder| self.copy(name, &folder.join(AUTHORITY)))
    }

    fn copy(&self, name: &str, to: &Path) -> Result<()> {
        write_private(to, &read(&self.next.join(name))?)
    }
}

fn read(path: &Path) -> Result<String> {
    std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}
