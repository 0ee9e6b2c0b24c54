//! Which node has which role, from its log or from a status command. See journal/roles-of-executables.md.

use crate::description::Role;
use crate::loaded::loaded;
use crate::pack::trial;
use reprise_host::NodeId;
use std::collections::{BTreeMap, BTreeSet};

/// Roles are named by their place in the description.
#[derive(Default)]
pub struct Roles {
    held: BTreeSet<(usize, NodeId)>,
    /// The status command that each node is running.
    asking: BTreeMap<NodeId, Asking>,
}

struct Asking {
    role: usize,
    output: Vec<String>,
}

pub fn all() -> impl Iterator<Item = (usize, &'static Role)> {
    loaded().description.roles.iter().enumerate()
}

fn first_address(node: NodeId) -> std::net::Ipv4Addr {
    loaded().description.network.addresses[node.index()]
}

/// Whether a line contains a pattern, in which `*` stands for any text and `|` parts alternatives.
fn matches(pattern: &Option<String>, line: &str, node: NodeId) -> bool {
    let is_in_line = |alternative: &str| {
        alternative.split('*').try_fold(line, |rest, part| Some(rest.split_once(part)?.1)).is_some()
    };
    pattern.as_ref().is_some_and(|pattern| match pattern.contains('{') {
        true => crate::pack::fill_placeholders(pattern, node, Some(first_address(node)), &[])
            .split('|')
            .any(is_in_line),
        false => pattern.split('|').any(is_in_line),
    })
}

impl Roles {
    pub fn has(&self, node: NodeId, name: &str) -> bool {
        all().any(|(place, role)| role.name == name && self.held.contains(&(place, node)))
    }

    pub fn booting(&mut self, node: NodeId) {
        self.held.retain(|&(_, holder)| holder != node);
        self.asking.remove(&node);
    }

    pub fn read_log(&mut self, node: NodeId, line: &str) {
        for (place, role) in all().filter(|(_, role)| role.status.is_none()) {
            if matches(&role.loses, line, node) {
                self.set(place, node, false);
            } else if matches(&role.prints, line, node) {
                // With nothing to say when it is lost, it passes from one node to the next.
                self.held.retain(|&(other, _)| other != place || role.loses.is_some());
                self.set(place, node, true);
            }
        }
    }

    /// Says whether a status command may begin. A node runs one at a time.
    pub fn begin_status(&mut self, node: NodeId, role: usize) -> bool {
        let is_free = !self.asking.contains_key(&node);
        self.asking.entry(node).or_insert(Asking { role, output: Vec::new() });
        is_free
    }

    pub fn read_status(&mut self, node: NodeId, line: &str) {
        self.asking.entry(node).and_modify(|asking| asking.output.push(line.into()));
    }

    pub fn end_status(&mut self, node: NodeId, has_succeeded: bool) {
        let Some(Asking { role, output }) = self.asking.remove(&node) else { return };
        let prints = &loaded().description.roles[role].prints;
        let has_printed = prints.is_none() || output.iter().any(|it| matches(prints, it, node));
        self.set(role, node, has_succeeded && has_printed);
        trial::note(|trial| trial.last_status.insert(role, output));
    }

    fn set(&mut self, role: usize, node: NodeId, is_held: bool) {
        if is_held {
            self.held.insert((role, node));
            trial::note(|trial| trial.roles.insert(role));
        } else {
            self.held.remove(&(role, node));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pattern_has_wildcards_alternatives_and_the_nodes_own_name() {
        let pattern = Some("{name} became*at term|won".into());
        for (line, expected) in [
            ("raft: n1 became leader at term 3", true),
            ("raft: n2 became leader at term 3", false),
            ("at term 3 n1 became leader", false),
            ("I won", true),
        ] {
            assert_eq!(matches(&pattern, line, NodeId(1)), expected, "{line}");
        }
    }
}
