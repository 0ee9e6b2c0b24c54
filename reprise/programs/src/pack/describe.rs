//! From the user's file to a description: defaults, placeholders, and the files that Linux programs
//! expect to find.

use super::file::{Group, SystemFile, VariedSetting};
use super::machine::{Contents, absolute, machine};
use super::roots::{COMMON, Roots};
use super::{PackError, folders, network, placeholders};
use crate::bundle::Blobs;
use crate::checks::dependencies;
use crate::clients::{READ_BACK, ReadyMade};
use crate::composer::{AT_ONCE, AT_ONCE_MAX, SCHEDULE, SCHEDULE_MAX};
use crate::description::{BlobId, Description, Folder, MACHINES_MAX, Machine, Trial};
use crate::finally;
use crate::folders::{KEEPER, KEEPER_MAX};
use crate::lifecycle::NEW_ADDRESSES;
use crate::node::CLIENT_LATENESS;
use crate::readiness::{WAIT_FOR_SERVICE, stated_conditions};
use crate::tester_files;
use reprise::Setting;
use reprise_host::{NodeId, Span};
use reprise_linux::Branch;
use reprise_plan::FaultKind;
use std::path::Path;
use toml::{Table, Value};

const NO_LOAD: &str =
    "workload.rate = 0\nworkload.essential = []\nbursts.count = 0\nload_windows.percent = 0";
/// A start that takes longer than this would use up a good part of a short run's faults.
const QUICK_START: Span = Span::millis(500);
/// The other runs have faults from the boot on, since a first start has bugs of its own.
const WAITING_PERCENT: u32 = 90;
/// Some things happen only once a minute, such as a checkpoint or the end of a session.
const LONG_RUNS: &str = "[variants.minutes]\nshare = 6\nduration = '180s'\nguided.shares = { seeds = 100, random = 40, cycles = 0, thread_races = 0, site_stalls = 0, site_kills = 0 }";
const ONE_NODE: &str = include_str!("one_node.toml");
/// The specialists for a promise of service keep a little without one, since heavy load finds other bugs too.
const NO_SERVICE: &str =
    "guided.shares = { one_failure = 3, under_pressure = 3, comebacks = 3, client_shapes = 3 }";
/// With few keys, a lost write is overwritten before anybody reads it.
const MANY_KEYS: &str = "workload.keys = [2, 96]";
const STEERING: &str = "workload.steered_percent = 60";
const DEFAULT_PROFILE: &str = include_str!("default_profile.toml");

pub fn describe(mut file: SystemFile, base: &Path) -> Result<(Description, Contents), PackError> {
    let mut contents = Contents {
        roots: Roots::new(base, &file.library_path)?,
        blobs: Blobs::default(),
        not_placeholders: file.not_placeholders.clone(),
        addresses: Vec::new(),
    };
    super::test_commands::spare_their_services(&mut file, &mut contents.roots);
    let count = |groups: &[Group]| groups.iter().map(|it| usize::from(it.count)).sum::<usize>();
    super::s3::add_machine(&mut file)?;
    file.spared = file.node.extract_if(.., |group| !group.faults).collect();
    let nodes = count(&file.node);
    let clients = count(&file.spared) + count(&file.client) + count(&file.finally);
    if nodes == 0 || nodes + clients > MACHINES_MAX {
        return Err(PackError::Invalid(format!(
            "a system needs at least one [[node]] that faults strike, and can have {MACHINES_MAX} nodes and clients \
             in all; this has {nodes} nodes and {clients} clients and final commands"
        )));
    }
    let ready_made = match &file.ready_made()[..] {
        [] => None,
        [one] => one.check(nodes).map(|()| Some(one.clone())).map_err(PackError::Invalid)?,
        _ => return Err(PackError::invalid("give only one of [redis], [http] and [sql]")),
    };
    check_phases(&file)?;
    let is_no_type = |name: &&String| name.is_empty() || name.contains([' ', '*']);
    if let Some(name) = file.expected_exceptions.iter().flatten().find(is_no_type) {
        return Err(PackError::Invalid(format!(
            "`{name}` in `expected_exceptions` must be the name of a type, such as `TimeoutError`"
        )));
    }
    if file.ignore_crashes_in.iter().any(|name| !name.contains(char::is_alphabetic)) {
        return Err(PackError::invalid(
            "each of `ignore_crashes_in` must name a crate, a package or a path",
        ));
    }
    check_promises(&file)
        .map_err(|problem| PackError::Invalid(format!("[promises]: {problem}")))?;
    check_runbook(&file, nodes + clients)?;
    super::roles::check(&file)?;
    placeholders::check(&file)?;

    let subnet = network::subnet(&file)?;
    contents.addresses = network::addresses(&file, subnet)?;
    let mut machines = Vec::new();
    let versions = 1 + file.groups().map(|group| group.upgrades.len()).max().unwrap_or_default();
    for (group, id) in file.machines() {
        let machine = machine(group, id, versions, &mut contents);
        machines.push(machine.map_err(|error| PackError::Machine(id, Box::new(error)))?);
    }
    super::s3::tell_machines(&file, &mut machines);
    machines[nodes..][..count(&file.spared)]
        .iter_mut()
        .for_each(|machine| machine.is_spared = true);
    for (group, id) in file.machines() {
        let after = awaited_machines(&group.after, &machines);
        machines[id.index()].after = after.map_err(|error| PackError::Machine(id, error.into()))?;
    }
    let network = network::describe(&file, &machines, subnet, &contents.addresses)?;
    let mut for_each_node = |command: &Group| {
        let each = (0..nodes as u8).map(|id| machine(command, NodeId(id), versions, &mut contents));
        let mut commands = each.collect::<Result<Vec<_>, _>>()?;
        super::s3::tell_machines(&file, &mut commands);
        Ok(commands)
    };
    let runbook = file
        .operator
        .iter()
        .map(|step| step.convert(&mut for_each_node))
        .collect::<Result<_, PackError>>()?;
    let mut roles = file.role.clone();
    let has_common_root = machines[..nodes].iter().any(|it| it.root == COMMON);
    for words in roles.iter_mut().flat_map(|it| &mut it.status).filter(|_| has_common_root) {
        words[0] = contents.roots.common.add_program(&words[0])?;
    }
    for command in machines.iter_mut().rev().take(count(&file.finally)) {
        command.is_final = true;
        command.environment.insert(finally::HISTORY.0.into(), finally::HISTORY.1.into());
        if command.files.keys().any(|path| Path::new(path).starts_with(finally::HISTORY.1)) {
            let problem =
                "is where a [[finally]] command gets the history; put your file elsewhere";
            return Err(PackError::Invalid(format!("{} {problem}", finally::HISTORY.1)));
        }
    }
    for tool in &file.tools {
        contents.roots.common.add_program(tool)?;
    }
    let also_used = file.also_uses.iter().map(|path| absolute("/", path));
    contents.roots.common.add_used(&also_used.collect::<Result<_, _>>()?);
    contents.roots.common.add_unwinder()?;
    // The kernel fills in the first. Name lookup needs no name server, since that has every machine.
    for path in ["/etc/hosts", "/etc/resolv.conf"] {
        contents.roots.put_in_all(path, Branch::read_only(&[]))?;
    }
    for (place, source) in &file.read_only {
        contents.roots.share(&absolute("/", place)?, source)?;
    }
    for (path, bytes) in tester_files::FILES {
        contents.roots.put_in_all(path, Branch::read_only(bytes.to_vec().leak()))?;
    }

    let folders = folders::describe(&file, &mut machines, &mut contents)?;

    let mut known_bugs = file.known_bug.clone();
    for bug in &mut known_bugs {
        let path = base.join(&bug.plan);
        bug.plan = std::fs::read_to_string(&path).map_err(|it| PackError::Unreadable(path, it))?;
    }
    let test_commands = super::test_commands::find(&machines, nodes as u8, &mut contents.roots)?;
    let mut unused = file.unused_keys();
    unused.append(&mut file.unused);
    unused.extend(super::test_commands::unused(&machines, &test_commands, &mut contents.roots));
    // The commands start at readiness, so not even the trial run can wait to see what that will be.
    let says_when_ready = file.warm_up > Span::ZERO || machines.iter().any(|it| it.ready.is_some());
    let awaits_sdk = (!test_commands.is_empty()).then_some(!says_when_ready);
    let settings = settings(&file)?;
    let first_program = Path::new(&machines[0].programs[0]).file_name().unwrap_or_default();
    let description = Description {
        name: file.name.clone().unwrap_or_else(|| first_program.display().to_string()),
        machines,
        nodes: nodes as u8,
        network,
        roots: BlobId::default(),
        code: Vec::new(),
        settings,
        runbook,
        known_bugs,
        roles,
        node_settings: file
            .settings
            .iter()
            .filter(|it| it.1.per_node)
            .map(|it| it.0.clone())
            .collect(),
        profile: profile(&file, versions > 1, !test_commands.is_empty(), &folders),
        folders,
        test_commands,
        ready_made,
        s3: file.s3,
        service: file.service,
        damaged_disks: file.damaged_disks,
        may_not_reach: file.may_not_reach,
        must_reach: file.must_reach,
        unused,
        ignore_crashes_in: file.ignore_crashes_in,
        expected_exceptions: file.expected_exceptions,
        warm_up: file.warm_up,
        setup_complete: file.setup_complete.or(awaits_sdk),
        ready_within: file.ready_within,
        recover_within: file.recover_within,
        finish_within: file.finish_within,
        kill_after: file.kill_after,
        client_port: file.client_port,
        promises: file.promises,
        finish_upgrades: file.finish_upgrades,
        trial: Trial::default(),
    };
    Ok((description, contents))
}

fn check_runbook(file: &SystemFile, machines: usize) -> Result<(), PackError> {
    let named = |name: &str| file.operator.iter().filter(|step| step.name == name).count();
    for step in &file.operator {
        let problem = if machines == MACHINES_MAX {
            "the operator needs a machine too, so leave out a node or a client"
        } else if step.name.is_empty() || step.name.contains(' ') || named(&step.name) > 1 {
            "its name must be one word, and no other step's"
        } else if step.goes_back_to.as_ref().is_some_and(|it| *it == step.name || named(it) == 0) {
            "`goes_back_to` must name another step"
        } else if !step.commands().all(Group::is_plain_command) {
            "a command takes only `program`, `args`, `env`, `directory` and `libraries`"
        } else {
            continue;
        };
        return Err(PackError::Invalid(format!("[[operator]] `{}`: {problem}", step.name)));
    }
    Ok(())
}

fn check_promises(file: &SystemFile) -> Result<(), String> {
    let promises = &file.promises;
    promises.validate().map_err(|problem| problem.to_string())?;
    let kinds = Vec::from_iter(FaultKind::ALL.iter().map(|kind| kind.name()));
    let mut named = promises.may_lose.iter().flat_map(|window| &window.of).flatten();
    if let Some(name) = named.find(|name| !kinds.contains(&name.as_str())) {
        return Err(format!(
            "`{name}` in `may_lose.of` is no fault; they are {}",
            kinds.join(", ")
        ));
    } else if let Some(table) = file.ready_made().first().map(ReadyMade::name)
        && (promises.registers.is_some() || promises.may_lose.is_some())
    {
        return Err(format!(
            "the clients of [{table}] always demand linearizability; for `registers` or \
             `may_lose`, replace them with a [[client]] that prints its history"
        ));
    } else if !promises.own_verbs.is_empty() && file.finally.iter().all(|it| it.count == 0) {
        return Err("nothing checks `own_verbs`; add a [[finally]] command that does".into());
    }
    let nodes = file.node.iter().map(|group| usize::from(group.count)).sum();
    file.service.iter().find_map(|it| it.problem(nodes)).map_or(Ok(()), |it| Err(it.into()))
}

fn check_phases(file: &SystemFile) -> Result<(), PackError> {
    const LONGEST: Span = Span::secs(86_400);
    let is_never_printed = |text: &String| text.is_empty() || text.contains('\n');
    let problem = if file.node.iter().chain(&file.spared).any(|node| node.sets_up) {
        "only a [[client]] can have `sets_up`, since a node that exits is started again"
    } else if file.client.iter().chain(&file.finally).any(|it| !it.may_exit_with.is_empty()) {
        "only a [[node]] can have `may_exit_with`; a client may have `may_fail = true`"
    } else if file.groups().flat_map(|it| &it.ready).any(is_never_printed) {
        "`ready` must be some text within one line that the program prints"
    } else if file
        .finally
        .iter()
        .any(|it| it.sets_up || it.may_fail || it.ready.is_some() || !it.ready_check.is_empty())
    {
        "a [[finally]] command runs last and must succeed; remove `sets_up`, `ready`, `ready_check` and `may_fail`"
    } else if [
        file.warm_up,
        file.ready_within,
        file.recover_within,
        file.finish_within,
        file.kill_after,
    ]
    .iter()
    .any(|&it| it > LONGEST)
    {
        "`warm_up`, `ready_within`, `recover_within`, `finish_within` and `kill_after` can be a day at most"
    } else {
        return Ok(());
    };
    Err(PackError::invalid(problem))
}

/// Makes most runs wait for the first success, if the trial run found the start slow and nothing
/// says when the system is ready.
pub fn wait_for_a_slow_start(description: &mut Description) {
    if description.trial.first_success > Some(QUICK_START)
        && stated_conditions(description).is_empty()
    {
        let rule = format!("{{ range = 1, percent = {WAITING_PERCENT} }}");
        let mut profile = table(&format!("settings.{WAIT_FOR_SERVICE} = {rule}"));
        overlay(&mut profile, table(&description.profile));
        description.profile = profile.to_string();
    }
}

/// Has the search steer the programs' choices, if they took any in the trial run.
pub fn steer_choices(description: &mut Description) {
    if description.trial.chose || !description.test_commands.is_empty() {
        let mut profile = table(STEERING);
        overlay(&mut profile, table(&description.profile));
        description.profile = profile.to_string();
    }
}

fn settings(file: &SystemFile) -> Result<Vec<Setting>, PackError> {
    let groups = file.groups();
    let texts =
        groups.flat_map(|it| it.args.iter().chain(it.env.values()).chain(it.text_files.values()));
    let setting = |(name, setting): (&String, &VariedSetting)| {
        if !texts.clone().any(|text| text.contains(&format!("{{{name}}}"))) {
            return Err(PackError::Invalid(format!(
                "settings.{name} is never used; write {{{name}}} in `args`, `env` or `text_files`"
            )));
        }
        let mut files = file.node.iter().flat_map(|it| it.text_files.values());
        if setting.per_node && files.any(|text| text.contains(&format!("{{{name}}}"))) {
            return Err(PackError::Invalid(format!(
                "settings.{name} is `per_node`, but `text_files` are written only once; pass it in `args` or `env`"
            )));
        }
        let VariedSetting { default, range: [low, high], .. } = *setting;
        Ok(Setting { name: name.clone(), default, min: low.min(default), max: high.max(default) })
    };
    file.settings.iter().map(setting).collect()
}

/// The machines that have any of these names.
fn awaited_machines(names: &[String], machines: &[Machine]) -> Result<Vec<NodeId>, PackError> {
    let mut awaited = Vec::new();
    for name in names {
        let named = Vec::from_iter(network::called(name, machines));
        let can_tell =
            |it: &Machine| it.sets_up || it.ready.is_some() || !it.ready_check.is_empty();
        if named.is_empty() || !named.iter().all(|id| can_tell(&machines[id.index()])) {
            return Err(PackError::Invalid(format!(
                "it starts after `{name}`, which must be a machine that has `ready`, `ready_check` or `sets_up`"
            )));
        }
        awaited.extend(named);
    }
    Ok(awaited)
}

fn table(text: &str) -> Table {
    text.parse().expect("our own profiles are TOML")
}

fn profile(
    file: &SystemFile,
    has_upgrades: bool,
    has_test_commands: bool,
    folders: &[Folder],
) -> String {
    let mut profile = table(DEFAULT_PROFILE);
    if let [group] = &file.node[..]
        && group.count == 1
    {
        overlay(&mut profile, table(ONE_NODE));
    }
    if file.service.is_none() {
        overlay(&mut profile, table(NO_SERVICE));
    }
    if file.profile.get("settings").is_some_and(|it| it.get("tears_leave_garbage").is_some()) {
        // That setting describes a tear within a sector, and would otherwise have no effect.
        overlay(&mut profile, table("settings.tear_bytes = 1"));
    }
    if file.ready_made().is_empty() {
        // Client programs make their own load.
        overlay(&mut profile, table(NO_LOAD));
    } else {
        overlay(
            &mut profile,
            table(&format!("settings.{READ_BACK} = {{ range = 1, percent = 80 }}")),
        );
    }
    if file.ready_made().iter().any(ReadyMade::has_templates) {
        overlay(&mut profile, table(MANY_KEYS));
    }
    if has_test_commands {
        overlay(&mut profile, table(&format!("settings.{SCHEDULE}.range = [0, {SCHEDULE_MAX}]")));
        let crowds = format!("settings.{AT_ONCE} = {{ range = [3, {AT_ONCE_MAX}], percent = 25 }}");
        overlay(&mut profile, table(&crowds));
    }
    // The check of service would count the clients' lateness too, and a list of faults rules out stalls.
    if !file.client.is_empty()
        && file.service.is_none()
        && !file.profile.contains_key("only_faults")
    {
        let rule =
            format!("settings.{CLIENT_LATENESS} = {{ range = [3000, 200000], percent = 40 }}");
        overlay(&mut profile, table(&rule));
    }
    if !file.profile.contains_key("duration") {
        overlay(&mut profile, table(LONG_RUNS));
    }
    if folders.iter().any(|folder| folder.keepers.len() > 1) {
        overlay(&mut profile, table(&format!("settings.{KEEPER}.range = [0, {KEEPER_MAX}]")));
    }
    if file.node.iter().any(|group| group.changes_address) {
        let rule = format!("settings.{NEW_ADDRESSES} = {{ range = 1, percent = 70 }}");
        overlay(&mut profile, table(&rule));
    }
    if has_upgrades {
        overlay(&mut profile, table("faults.upgrade.percent = 90"));
    }
    if file.settings.values().any(|setting| setting.per_node) {
        overlay(&mut profile, table("faults.reconfigure.percent = 50"));
    }
    for (name, VariedSetting { range: [low, high], percent, .. }) in &file.settings {
        let name = Value::from(name.as_str());
        let rule = format!("settings.{name} = {{ range = [{low}, {high}], percent = {percent} }}");
        overlay(&mut profile, table(&rule));
    }
    overlay(&mut profile, file.profile.clone());
    if !file.ignore_crashes_in.is_empty() {
        overlay(&mut profile, ignored_symptoms(file));
    }
    profile.to_string()
}

/// The profile's own list, and the symptoms of the dependencies that are put aside.
fn ignored_symptoms(file: &SystemFile) -> Table {
    let own = file.profile.get("report").and_then(|report| report.get("ignore")?.as_array());
    let mut ignored = own.cloned().unwrap_or_default();
    for name in &file.ignore_crashes_in {
        let symptom = dependencies::symptom(name);
        ignored.extend(dependencies::PROPERTIES.map(|property| {
            let symptom = symptom.as_str();
            Value::from(toml::toml! { property = property  symptom = symptom })
        }));
    }
    toml::toml! { [report] ignore = ignored }
}

fn overlay(below: &mut Table, above: Table) {
    for (key, value) in above {
        match (below.get_mut(&key), value) {
            (Some(Value::Table(below)), Value::Table(above)) => overlay(below, above),
            (Some(Value::Table(rule)), range) if rule.contains_key("otherwise") => {
                drop(rule.insert("range".into(), range))
            }
            (_, value) => drop(below.insert(key, value)),
        }
    }
}
