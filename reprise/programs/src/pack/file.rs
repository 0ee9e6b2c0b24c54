//! The user's TOML file, as `docs/reprise/executables.md` describes it.

use crate::clients::{HttpClients, ReadyMade, RedisClients, SqlClients};
use crate::unused::UnusedInput;
use reprise_host::{NodeId, Span};
use serde::Deserialize;
use std::collections::BTreeMap;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SystemFile {
    pub name: Option<String>,
    /// A shell command that makes the programs, run first in the file's directory.
    pub build: Option<String>,
    #[serde(default)]
    pub node: Vec<Group>,
    /// Those of the nodes that have `faults = false`, once they have been set apart.
    #[serde(skip)]
    pub spared: Vec<Group>,
    #[serde(default)]
    pub client: Vec<Group>,
    #[serde(default)]
    pub finally: Vec<Group>,
    /// The range of the machines' addresses, such as `172.30.0.0/24`.
    pub subnet: Option<String>,
    /// The Services of Kubernetes that have an address.
    #[serde(skip)]
    pub balancers: Vec<Balanced>,
    #[serde(default)]
    pub promises: reprise::history::Promises,
    #[serde(default)]
    pub operator: Vec<crate::description::OperatorStep<Group>>,
    /// Here each `plan` is the path of a file.
    #[serde(default)]
    pub known_bug: Vec<reprise::plan::DeclaredBug>,
    #[serde(default)]
    pub role: Vec<crate::description::Role>,
    /// Further programs to put in the build, for `replay --exec-at`.
    #[serde(default)]
    pub tools: Vec<String>,
    /// Installed files that the programs look for only after a fault.
    #[serde(default)]
    pub also_uses: Vec<String>,
    /// Where a story's requests go, if there are no ready-made clients.
    pub client_port: Option<u16>,
    pub redis: Option<RedisClients>,
    pub http: Option<Box<HttpClients>>,
    pub sql: Option<SqlClients>,
    pub s3: Option<crate::s3::Service>,
    pub service: Option<crate::checks::service::Promise>,
    /// Directories in which to look for libraries before the system's own.
    #[serde(default)]
    pub library_path: Vec<String>,
    /// Files and directories that every machine sees and none can change, by where they appear.
    #[serde(default)]
    pub read_only: BTreeMap<String, String>,
    // Lets faults destroy synced data, which tests repair from other replicas. Zero because a
    // program with no such repair would fail falsely. Set it to the number of lost disks that yours
    // promises to survive. The gain was not measured. No journal entry covers it.
    #[serde(default)]
    pub damaged_disks: usize,
    // Lets liveness be judged for versions that cannot talk to each other. Off because it would
    // hide a mixed cluster that hangs. Turn it on if yours need not serve while mixed. The gain was
    // not measured. See journal/executables-in-one-world.md.
    #[serde(default)]
    pub finish_upgrades: bool,
    #[serde(default)]
    pub warm_up: Span,
    pub setup_complete: Option<bool>,
    #[serde(default = "two_minutes")]
    pub ready_within: Span,
    #[serde(default = "four_minutes")]
    pub recover_within: Span,
    #[serde(default = "two_minutes")]
    pub finish_within: Span,
    #[serde(default = "half_a_minute")]
    pub kill_after: Span,
    #[serde(default)]
    pub settings: BTreeMap<String, VariedSetting>,
    /// The names of what a hunt may leave untested.
    #[serde(default)]
    pub may_not_reach: Vec<String>,
    /// The messages of the assertions that a hunt must hit, for an SDK that does not list them.
    pub must_reach: Option<Vec<String>>,
    /// The dependencies whose crashes are put aside.
    #[serde(default)]
    pub ignore_crashes_in: Vec<String>,
    /// What a compose file has that cannot be said here.
    #[serde(skip)]
    pub unused: Vec<UnusedInput>,
    // Makes every other logged exception a finding. Unset because correct servers log the errors
    // that faults cause. Set it once you have read a hunt's list of them. See
    // journal/exits-and-exceptions.md.
    pub expected_exceptions: Option<Vec<String>>,
    /// Words that stand in braces for the program's own purposes.
    #[serde(default)]
    pub not_placeholders: Vec<String>,
    #[serde(default)]
    pub profile: toml::Table,
}

impl SystemFile {
    /// Its tables of ready-made clients. It may have only one.
    pub fn ready_made(&self) -> Vec<ReadyMade> {
        let redis = self.redis.clone().map(ReadyMade::Redis);
        let others = [self.http.clone().map(ReadyMade::Http), self.sql.clone().map(ReadyMade::Sql)];
        redis.into_iter().chain(others.into_iter().flatten()).collect()
    }

    /// The tables that describe machines, in the order in which those are numbered.
    pub fn groups(&self) -> impl Iterator<Item = &Group> + Clone {
        self.node.iter().chain(&self.spared).chain(&self.client).chain(&self.finally)
    }

    /// The table of each machine, in order.
    pub fn machines(&self) -> impl Iterator<Item = (&Group, NodeId)> + Clone {
        let each = self.groups().flat_map(|group| std::iter::repeat_n(group, group.count.into()));
        each.zip((0..).map(NodeId))
    }

    /// The keys that have no effect where they stand.
    pub fn unused_keys(&self) -> Vec<UnusedInput> {
        let mut unused = Vec::new();
        for (table, groups) in
            [("node", &self.spared), ("client", &self.client), ("finally", &self.finally)]
        {
            if groups.iter().any(|group| !group.upgrades.is_empty()) {
                unused.push(UnusedInput::new(format!("{table}.upgrades"), "only nodes get faults"));
            }
        }
        for step in &self.operator {
            let keys = step.commands().flat_map(Group::keys_of_a_machine);
            unused.extend(keys.map(|key| {
                let name = format!("operator.{}.{key}", step.name);
                UnusedInput::new(name, "a step's command has no machine of its own")
            }));
        }
        unused
    }
}

/// An address that leads each connection to one of some machines.
pub struct Balanced {
    pub names: Vec<String>,
    /// For each of its ports, the machines' host names and their ports.
    pub ports: BTreeMap<u16, Vec<(String, u16)>>,
}

/// A number in the programs' arguments, environment or text files that seeds vary.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct VariedSetting {
    pub default: u64,
    pub range: [u64; 2],
    /// The share of seeds that take a value from the range. The others keep the default.
    #[serde(default = "most")]
    pub percent: u32,
    /// Whether the system claims to work with nodes that differ in it.
    #[serde(default)]
    pub per_node: bool,
}

fn most() -> u32 {
    70
}

/// Machines that differ only through placeholders.
#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Group {
    #[serde(default = "one")]
    pub count: u8,
    /// An image may give this instead.
    pub program: Option<String>,
    /// A folder with all the files that the machine has installed.
    pub root: Option<String>,
    /// Or a container image with them, and its name if the archive has several.
    pub image: Option<String>,
    pub tag: Option<String>,
    /// Files and directories to lay over either, by where they go.
    #[serde(default)]
    pub mounts: BTreeMap<String, String>,
    /// Files to lay over either, which nothing can change, with their bytes.
    #[serde(skip)]
    pub given_files: BTreeMap<String, Vec<u8>>,
    /// The folders that it shares with other machines, by where they appear. Each is a name, or else a
    /// path of this machine that starts with a dot or a slash.
    #[serde(default)]
    pub shared: BTreeMap<String, String>,
    /// Directories in either that are empty at each start.
    #[serde(default)]
    pub tmpfs: Vec<String>,
    /// Files and directories in either that nothing can change, apart from the mounts within them.
    #[serde(default)]
    pub read_only: Vec<String>,
    /// The signal that asks it to stop, by name or number.
    pub stop_signal: Option<String>,
    /// `USER` or `USER:GROUP`.
    pub user: Option<String>,
    pub hostname: Option<String>,
    /// What follows that in its full name.
    pub domain: Option<String>,
    pub address: Option<String>,
    // Finds programs that remember a peer's address. Off because it breaks any that is given one, as
    // with `{address}` in another's arguments. Turn it on if yours are to run where addresses change.
    // See journal/real-harnesses.md.
    #[serde(default)]
    pub changes_address: bool,
    /// Names that only it knows, each with an address or another machine's name.
    #[serde(default)]
    pub hosts: BTreeMap<String, String>,
    /// Further names by which it can be looked up.
    #[serde(default)]
    pub aliases: Vec<String>,
    /// Later versions of the program, oldest first.
    #[serde(default)]
    pub upgrades: Vec<String>,
    #[serde(default)]
    pub args: Vec<String>,
    #[serde(default)]
    pub env: BTreeMap<String, String>,
    /// The working directory.
    pub directory: Option<String>,
    /// Files and directories to copy to the machine's disk, by where they go.
    #[serde(default)]
    pub files: BTreeMap<String, String>,
    /// Directories that are to exist there.
    #[serde(default)]
    pub volumes: Vec<String>,
    /// Files to create there, with their text.
    #[serde(default)]
    pub text_files: BTreeMap<String, String>,
    /// Libraries that the program loads with `dlopen`, which its headers do not name.
    #[serde(default)]
    pub libraries: Vec<String>,
    // Lets a program that leaves retrying to its supervisor pass. Off because it also hides a check
    // that fails by an exit or an exception. Turn it on for a command that fails until the servers
    // are up. See journal/exits-and-exceptions.md.
    #[serde(default)]
    pub may_fail: bool,
    /// The error statuses with which a node exits on purpose.
    #[serde(default)]
    pub may_exit_with: Vec<u8>,
    /// Text that it prints once it is ready.
    pub ready: Option<String>,
    /// A command that succeeds on it once it is ready.
    #[serde(default)]
    pub ready_check: Vec<String>,
    /// The names of machines that must be ready before its program first starts.
    #[serde(default)]
    pub after: Vec<String>,
    /// Whether it is a command that must succeed before any fault.
    #[serde(default)]
    pub sets_up: bool,
    /// Whether faults strike it, if it is a node.
    #[serde(default = "yes")]
    pub faults: bool,
    /// Commands that must succeed before its program starts, at first and after each power loss.
    #[serde(default)]
    pub before_start: Vec<Group>,
    /// Commands that run beside its program: at each start, and before it is asked to stop.
    #[serde(default)]
    pub after_start: Vec<Group>,
    #[serde(default)]
    pub before_stop: Vec<Group>,
    /// Whether it is one of `after_start` that need succeed only once.
    #[serde(default)]
    pub once: bool,
    /// Whether it is a node that nothing starts again if it exits with success.
    #[serde(skip)]
    pub may_finish: bool,
    /// Whether it is a pod, which keeps only its volumes at a restart, and whose volumes start empty.
    #[serde(skip)]
    pub is_pod: bool,
    /// Directories that a power loss empties.
    #[serde(skip)]
    pub scratch: Vec<String>,
    /// Whether it is a compose service whose kind is not stated.
    #[serde(skip)]
    pub may_be_client: bool,
}

impl Group {
    /// Whether it has only the keys that suit a command on some other table's machine.
    pub fn is_plain_command(&self) -> bool {
        self.count == 1
            && self.files.is_empty()
            && self.text_files.is_empty()
            && self.upgrades.is_empty()
            && self.may_exit_with.is_empty()
            && !(self.may_fail || self.sets_up || self.ready.is_some())
    }

    /// The commands that run around its program.
    pub fn lifecycle(&self) -> impl Iterator<Item = &Group> + Clone {
        self.before_start.iter().chain(&self.after_start).chain(&self.before_stop)
    }

    /// One of those, with what it takes from this table. One with an image of its own takes less.
    pub fn completing(&self, command: &Group) -> Group {
        let own = command.clone();
        let Group { hostname, changes_address, is_pod, .. } = self.clone();
        if own.image.is_some() || own.root.is_some() {
            return Group { hostname, changes_address, is_pod, ..own };
        }
        Group {
            program: own.program,
            args: own.args,
            env: self.env.clone().into_iter().chain(own.env).collect(),
            user: own.user.or(self.user.clone()),
            directory: own.directory.or(self.directory.clone()),
            once: own.once,
            before_start: own.before_start,
            after_start: own.after_start,
            before_stop: own.before_stop,
            upgrades: own.upgrades,
            ready_check: own.ready_check,
            ..self.clone()
        }
    }

    /// Its further keys that such a command does without.
    fn keys_of_a_machine(&self) -> impl Iterator<Item = &'static str> {
        let keys = [
            ("address", self.address.is_some() || self.changes_address),
            ("after_start", self.lifecycle().next().is_some()),
            ("hosts", !self.hosts.is_empty()),
            ("shared", !self.shared.is_empty()),
            ("after", !self.after.is_empty()),
            ("aliases", !self.aliases.is_empty()),
            ("hostname", self.hostname.is_some()),
            ("ready_check", !self.ready_check.is_empty()),
            ("stop_signal", self.stop_signal.is_some()),
            ("tmpfs", !self.tmpfs.is_empty()),
            ("volumes", !self.volumes.is_empty()),
        ];
        keys.into_iter().filter_map(|(key, is_given)| is_given.then_some(key))
    }
}

fn half_a_minute() -> Span {
    Span::secs(30)
}

fn two_minutes() -> Span {
    Span::secs(120)
}

fn four_minutes() -> Span {
    Span::secs(240)
}

fn one() -> u8 {
    1
}

fn yes() -> bool {
    true
}
