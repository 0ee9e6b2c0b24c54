//! Finds the commands of Antithesis test templates in the machines' roots.

use super::PackError;
use super::file::{Group, SystemFile};
use super::roots::{COMMON, Roots};
use crate::description::{CommandKind as Kind, Machine, TestCommand};
use crate::unused::UnusedInput;
use reprise_host::NodeId;
use reprise_linux::interpreter_of;

const FOLDER: &str = "/opt/antithesis/test/v1";
const HELPER: &str = "helper_";
const PREFIXES: [(&str, Kind); 7] = [
    ("first_", Kind::First),
    ("parallel_driver_", Kind::Parallel),
    ("serial_driver_", Kind::Serial),
    ("singleton_driver_", Kind::Singleton),
    ("anytime_", Kind::Anytime),
    ("eventually_", Kind::Eventually),
    ("finally_", Kind::Finally),
];

/// Makes clients of the compose services that have test commands, unless that would leave no node.
pub fn spare_their_services(file: &mut SystemFile, roots: &mut Roots) {
    // An error in a root is reported later, with its machine.
    let mut has_commands = |group: &Group| {
        group.may_be_client
            && roots.of(group, String::clone).is_ok_and(|it| roots.find(it, FOLDER).is_some())
    };
    if !file.node.iter().all(&mut has_commands) {
        file.client.extend(file.node.extract_if(.., |group| has_commands(group)));
    }
}

/// The files that are named like test commands, and that no machine would run.
pub fn unused(machines: &[Machine], found: &[TestCommand], roots: &mut Roots) -> Vec<UnusedInput> {
    let is_command = |name: &&String| PREFIXES.iter().any(|(prefix, _)| name.starts_with(prefix));
    let mut unused = Vec::new();
    for machine in machines {
        let Some(folder) = roots.find(machine.root, FOLDER) else { continue };
        for name in folder.children.keys().filter(is_command) {
            if !folder.children[name].entry.is_directory() {
                let reason = "a test command must be in a template's folder";
                unused.push(UnusedInput::new(format!("{FOLDER}/{name}"), reason));
            }
        }
        for (template, commands) in folder.children.iter().filter(|it| !it.0.starts_with(HELPER)) {
            for name in commands.children.keys().filter(is_command) {
                let path = format!("{FOLDER}/{template}/{name}");
                if found.iter().all(|command| command.path != path) {
                    let reason = "a machine that sets up, or runs last, runs no test commands";
                    unused.push(UnusedInput::new(path, reason));
                }
            }
        }
    }
    unused
}

pub fn find(
    machines: &[Machine],
    nodes: u8,
    roots: &mut Roots,
) -> Result<Vec<TestCommand>, PackError> {
    let mut commands = Vec::new();
    for (&Machine { root, is_final, sets_up, is_spared, .. }, machine) in
        machines.iter().zip((0..).map(NodeId))
    {
        // Every machine sees the common root, and the tests are meant for its clients.
        if is_final || sets_up || root == COMMON && (machine.0 < nodes || is_spared) {
            continue;
        }
        let mut list = |path: &str| {
            let names = roots.find(root, path).into_iter().flat_map(|it| it.children.keys());
            Vec::from_iter(names.filter(|it| !it.starts_with(HELPER)).cloned())
        };
        let templates = Vec::from_iter(
            list(FOLDER).into_iter().map(|it| (list(&format!("{FOLDER}/{it}")), it)),
        );
        for (name, template) in
            templates.iter().flat_map(|(names, it)| names.iter().map(move |name| (name, it)))
        {
            let path = format!("{FOLDER}/{template}/{name}");
            let (mode, bytes) =
                roots.find(root, &path).map_or((0, &[][..]), |it| (it.entry.mode, it.contents));
            let is_program = mode & 0o100 != 0
                && (bytes.starts_with(b"\x7fELF") || interpreter_of(bytes).is_some());
            let problem = match PREFIXES.iter().find(|(prefix, _)| name.starts_with(prefix)) {
                Some(&(_, kind)) if is_program => {
                    let is_shell_script = interpreter_of(bytes)
                        .is_some_and(|words| words.iter().any(|it| it.ends_with("sh")));
                    commands.push(TestCommand {
                        machine,
                        template: template.clone(),
                        path,
                        kind,
                        is_shell_script,
                    });
                    continue;
                }
                Some(_) => "cannot be run; `chmod +x` it, and begin a script with `#!`".into(),
                None if is_program => {
                    format!(
                        "would never run; begin its name with {} or {HELPER}",
                        PREFIXES.map(|it| it.0).join(", ")
                    )
                }
                None => continue,
            };
            return Err(PackError::Machine(
                machine,
                PackError::Invalid(format!("{path} {problem}")).into(),
            ));
        }
    }
    if commands.is_empty() && roots.tree(COMMON).get(FOLDER).is_some() {
        return Err(PackError::Invalid(format!(
            "no test command would run; put them in a folder within {FOLDER}, and add a [[client]] that stays up"
        )));
    }
    let drives =
        |it: &TestCommand| !matches!(it.kind, Kind::First | Kind::Eventually | Kind::Finally);
    let is_driven =
        |template: &str| commands.iter().any(|it| it.template == template && drives(it));
    match commands.iter().find(|it| !is_driven(&it.template)) {
        Some(TestCommand { template, .. }) => Err(PackError::Invalid(format!(
            "{FOLDER}/{template} has nothing to run among the faults; add a driver or an `anytime_` command"
        ))),
        None => Ok(commands),
    }
}
