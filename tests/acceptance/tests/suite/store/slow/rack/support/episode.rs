//! One fault, in a cluster that is otherwise healthy.

use super::*;

/// Its value is its place in a chain of five.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Role {
    Head = 0,
    Middle = 2,
    Tail = 4,
}

pub use Role::*;
pub const ROLES: [Role; 3] = [Head, Middle, Tail];

pub struct Episode {
    pub name: String,
    pub nodes: Vec<Node>,
    pub began: f64,
    pub ended: f64,
}

impl Cluster {
    /// Holds a fault of several nodes for so many seconds.
    pub fn strike_all(
        &self,
        name: &str,
        roles: &[Role],
        seconds: f64,
        fault: impl FnOnce(&[Node]) -> Undo,
    ) -> Episode {
        let chain = self.settle();
        let nodes = Vec::from_iter(roles.iter().map(|&role| chain[role as usize]));
        let name = format!("{name} {roles:?}");
        note(format_args!("{name}: {nodes:?}"));
        let (began, undo) = (now(), fault(&nodes));
        rest(began + seconds - now());
        let ended = now();
        undo();
        Episode { name, nodes, began, ended }
    }

    pub fn strike(
        &self,
        name: &str,
        role: Role,
        seconds: f64,
        fault: impl FnOnce(Node) -> Undo,
    ) -> Episode {
        self.strike_all(name, &[role], seconds, |nodes| fault(nodes[0]))
    }
}

pub fn on_each(nodes: &[Node], fault: impl Fn(Node) -> Undo) -> Undo {
    let undos = Vec::from_iter(nodes.iter().copied().map(fault));
    Box::new(|| undos.into_iter().for_each(|undo| undo()))
}
