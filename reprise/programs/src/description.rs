//! A system as a build stores it: the user's TOML file with every path, default and library
//! resolved, so that nothing in it refers to the machine on which it was made.

use crate::checks::recovery::Witness;
use crate::checks::replies::{SeenReplies, UsualReplies};
use crate::clients::ReadyMade;
use crate::unused::UnusedInput;
use reprise_host::{NodeId, Span};
use reprise_linux::{Balancer, EntryId, HostName, Subnet};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;

/// How many nodes, clients and final commands a system can have in all.
pub const MACHINES_MAX: usize = reprise_host::MACHINES_MAX as usize;

/// A file's contents, by their place in the bundle's list.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlobId(pub usize);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Description {
    pub name: String,
    /// The nodes, and after them the spared servers, the client programs and the final commands.
    pub machines: Vec<Machine>,
    /// How many of them faults strike.
    pub nodes: u8,
    pub network: Network,
    /// Those that machines mount.
    pub folders: Vec<Folder>,
    /// The encoded [`reprise_linux::Table`] of the machines' roots.
    pub roots: BlobId,
    /// The executables and libraries that runs are expected to load.
    pub code: Vec<Code>,
    pub ready_made: Option<ReadyMade>,
    /// Where a story's requests go, if there are none of those.
    pub client_port: Option<u16>,
    pub s3: Option<crate::s3::Service>,
    pub service: Option<crate::checks::service::Promise>,
    /// On how many nodes faults may destroy synced data.
    pub damaged_disks: usize,
    pub finish_upgrades: bool,
    pub warm_up: Span,
    /// Whether faults wait for an SDK's `setup_complete`, if the trial run is not to decide that.
    pub setup_complete: Option<bool>,
    pub ready_within: Span,
    /// The longest that the calm may become.
    pub recover_within: Span,
    /// How long the final commands may take in all.
    pub finish_within: Span,
    /// How long a node may take to end after SIGTERM.
    pub kill_after: Span,
    pub promises: reprise::history::Promises,
    /// The names of what a hunt may leave untested.
    pub may_not_reach: Vec<String>,
    /// If given, the messages of the assertions that a hunt must hit, and that no SDK declares.
    pub must_reach: Option<Vec<String>>,
    /// What the user has given that runs do without.
    pub unused: Vec<UnusedInput>,
    /// The dependencies whose crashes are counted, and are no findings.
    pub ignore_crashes_in: Vec<String>,
    /// If given, the only types of exception that a program may log.
    pub expected_exceptions: Option<Vec<String>>,
    /// The programs' own settings, which each plan may give other values.
    pub settings: Vec<reprise::Setting>,
    /// Those of them in which nodes may differ.
    pub node_settings: Vec<String>,
    /// Each command is given for each node at which a step may be aimed.
    pub runbook: Vec<OperatorStep<Vec<Machine>>>,
    pub known_bugs: Vec<reprise::plan::DeclaredBug>,
    pub roles: Vec<Role>,
    pub test_commands: Vec<TestCommand>,
    /// The reference profile, as TOML.
    pub profile: String,
    pub trial: Trial,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Network {
    pub subnet: Subnet,
    /// The first address of each machine, and after those the operator's.
    pub addresses: Vec<Ipv4Addr>,
    pub names: Vec<HostName>,
    pub balancers: Vec<Balancer>,
}

/// A folder or a file that machines mount.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Folder {
    /// The root that has its first contents, at [`Folder::CONTENTS`].
    pub root: EntryId,
    /// The machines on whose disks a run may keep it, each with its place there.
    pub keepers: Vec<(NodeId, String)>,
    /// Whether more than one machine mounts it.
    pub is_shared: bool,
}

impl Folder {
    pub const CONTENTS: &str = "/contents";
}

/// Where a machine sees a [`Folder`], or something of its own within one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Mounted {
    pub place: String,
    /// By its place in the description's list.
    pub folder: Option<usize>,
    pub is_read_only: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Code {
    pub name: String,
    pub blob: BlobId,
    pub rewriting: BlobId,
}

/// What the programs did in the trial run. Times count from the boot.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Trial {
    /// The SDK assertions that they declared as probes, each with its file and line.
    pub probes: BTreeMap<String, (String, u32)>,
    /// The other assertions that they declared, such as an `Unreachable`.
    pub assertions: BTreeSet<String>,
    pub hooks: crate::hooks::Declared,
    /// What they gave that nothing reads.
    pub unused: BTreeSet<UnusedInput>,
    /// Each machine on which an SDK started, with that SDK's language.
    pub sdks: BTreeSet<(u8, String)>,
    /// Those of them that declared an assertion.
    pub listing_sdks: BTreeSet<(u8, String)>,
    /// The language of the SDK in each process, by its machine and ID.
    #[serde(skip)]
    pub languages: BTreeMap<(u8, Option<u32>), String>,
    /// When each machine that printed a history began it.
    pub first_calls: BTreeMap<u8, Span>,
    /// Whether a final command printed one too.
    pub has_final_calls: bool,
    /// Each machine that went on reading to the end, with `false`, or writing, with `true`.
    pub regular_calls: BTreeSet<(u8, bool)>,
    /// The nodes whose programs had done their work, and exited with success.
    pub finished_nodes: BTreeSet<u8>,
    /// Each client that was still running at the end, and when that was.
    pub running_until: BTreeMap<u8, Span>,
    /// Whether some client still got input from another machine in the second half of the calm.
    pub had_late_input: bool,
    /// The assertions that each machine first reached after some input.
    pub judged_replies: BTreeSet<(u8, String)>,
    /// The clients that reached such an assertion, printed no history, and still got input then.
    pub served_clients: BTreeSet<u8>,
    /// The templates whose drivers kept getting input, and the singletons that did when run again.
    pub served_templates: BTreeSet<String>,
    /// What could prove, at the end, that the system still served.
    pub witnesses: BTreeSet<Witness>,
    /// The messages of the assertions by which each did so.
    pub proofs: BTreeSet<(Witness, String)>,
    /// What the clients' late replies looked like.
    pub replies: UsualReplies,
    #[serde(skip)]
    pub seen_replies: SeenReplies,
    /// The keys that they wrote.
    #[serde(skip)]
    pub keys: BTreeSet<String>,
    /// The families of the keys that they wrote.
    pub key_families: BTreeSet<String>,
    /// Whether a call or an assertion showed that the system serves.
    pub showed_work: bool,
    /// When a call first succeeded.
    pub first_success: Option<Span>,
    /// Whether any of them may use an SDK, and whether any called its `setup_complete`.
    pub uses_sdk: bool,
    pub completed_setup: bool,
    /// Whether it stopped waiting for that call before `ready_within` was up.
    pub may_miss_set_up: bool,
    /// Whether any took a choice from the tester.
    pub chose: bool,
    /// The shapes of the errors that they logged, which are therefore harmless.
    pub usual_errors: BTreeSet<String>,
    /// The start of their logs.
    #[serde(skip)]
    pub log: crate::pack::suggestions::Log,
    #[serde(skip)]
    pub answers: crate::clients::Answers,
    /// The test commands that have run.
    #[serde(skip)]
    pub commands: BTreeSet<usize>,
    /// The roles that some node had, and the last output of each one's status command.
    #[serde(skip)]
    pub roles: BTreeSet<usize>,
    #[serde(skip)]
    pub last_status: BTreeMap<usize, Vec<String>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Machine {
    pub root: EntryId,
    /// The IDs of its user and of that one's group.
    pub user: [u32; 2],
    pub hostname: String,
    /// Further names by which it can be looked up.
    pub aliases: Vec<String>,
    /// The program's path, for each version from the oldest to the newest.
    pub programs: Vec<String>,
    pub arguments: Vec<String>,
    pub environment: BTreeMap<String, String>,
    pub directory: String,
    /// What its disk holds at first, by absolute path. A directory has no contents.
    pub files: BTreeMap<String, Option<BlobId>>,
    /// Those of the files in which each run fills in the settings.
    pub text_files: BTreeSet<String>,
    /// Directories that keep their files over a restart, even within one of `tmpfs`.
    pub volumes: Vec<String>,
    /// Directories that lose theirs.
    pub tmpfs: Vec<String>,
    /// Directories that lose theirs when the machine loses power.
    pub scratch: Vec<String>,
    pub mounts: Vec<Mounted>,
    /// Whether it may come back from a power loss with another address.
    pub changes_address: bool,
    /// Whether it is a server that no fault strikes.
    pub is_spared: bool,
    /// Whether it is left down once it exits with success, if it did so in the trial run.
    pub may_finish: bool,
    /// Commands that must each succeed, in turn, before its program starts after a power loss.
    pub before_start: Vec<Machine>,
    /// Commands that run beside its program, in turn: at each start, and before a stop.
    pub after_start: Vec<Machine>,
    pub before_stop: Vec<Machine>,
    /// Whether it is such a command that need succeed only once.
    pub once: bool,
    /// The signal that asks its program to stop.
    pub stop_signal: i32,
    /// Whether an exit with an error, or an uncaught exception, is no finding by itself.
    pub may_fail: bool,
    /// The error statuses with which a node exits on purpose.
    pub may_exit_with: Vec<u8>,
    /// Faults wait until it has printed this.
    pub ready: Option<String>,
    /// Faults wait until this command, if it has any words, has succeeded on it.
    pub ready_check: Vec<String>,
    /// Its program starts once these machines are ready.
    pub after: Vec<NodeId>,
    /// Faults wait until it has exited with success.
    pub sets_up: bool,
    /// Whether its program starts only after the calm.
    pub is_final: bool,
}

/// A command of an Antithesis test template.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TestCommand {
    pub machine: NodeId,
    pub template: String,
    pub path: String,
    pub kind: CommandKind,
    pub is_shell_script: bool,
}

/// What the start of its name says of when it runs.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum CommandKind {
    First,
    Parallel,
    Serial,
    Singleton,
    Anytime,
    Eventually,
    Finally,
}

/// A `[[role]]` table.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Role {
    pub name: String,
    /// The pattern of a line that shows the role: in the output of `status`, or else in the log.
    pub prints: Option<String>,
    /// The pattern of a line in the log that ends it.
    pub loses: Option<String>,
    /// A command that runs on each node, and succeeds where that has the role.
    pub status: Option<Vec<String>>,
    #[serde(default = "half_a_second")]
    pub every: Span,
}

fn half_a_second() -> Span {
    Span::millis(500)
}

/// An `[[operator]]` table, whose commands are `C`s. The fields are those of [`reprise::Step`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperatorStep<C> {
    pub name: String,
    pub stages: Vec<OperatorStage<C>>,
    pub goes_back_to: Option<String>,
    /// The role that its target must have.
    pub target: Option<String>,
    #[serde(default)]
    pub must_finish: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OperatorStage<C> {
    Stop(reprise::Whom),
    Kill(reprise::Whom),
    EmptyDisk(reprise::Whom),
    Start(reprise::Whom),
    Wait(reprise::Span),
    SameTarget,
    FetchDisk,
    AcceptLoss,
    OnNode(C),
    Repeatable(C),
    Alongside(C),
    Beside(C),
}

impl<C> OperatorStep<C> {
    pub fn commands(&self) -> impl Iterator<Item = &C> {
        self.stages.iter().filter_map(|stage| match stage {
            OperatorStage::OnNode(command)
            | OperatorStage::Repeatable(command)
            | OperatorStage::Alongside(command)
            | OperatorStage::Beside(command) => Some(command),
            _ => None,
        })
    }

    pub fn convert<D, E>(
        &self,
        mut convert: impl FnMut(&C) -> Result<D, E>,
    ) -> Result<OperatorStep<D>, E> {
        use OperatorStage::*;
        let stages = self.stages.iter().map(|stage| {
            Ok(match stage {
                &Stop(whom) => Stop(whom),
                &Kill(whom) => Kill(whom),
                &EmptyDisk(whom) => EmptyDisk(whom),
                &Start(whom) => Start(whom),
                &Wait(span) => Wait(span),
                SameTarget => SameTarget,
                FetchDisk => FetchDisk,
                AcceptLoss => AcceptLoss,
                Repeatable(command) => Repeatable(convert(command)?),
                OnNode(command) => OnNode(convert(command)?),
                Alongside(command) => Alongside(convert(command)?),
                Beside(command) => Beside(convert(command)?),
            })
        });
        let (name, goes_back_to) = (self.name.clone(), self.goes_back_to.clone());
        Ok(OperatorStep {
            name,
            stages: stages.collect::<Result<_, E>>()?,
            goes_back_to,
            target: self.target.clone(),
            must_finish: self.must_finish,
        })
    }
}
