//! What machines are called: by the host names of their description, or else `n0` and so on.

use reprise_plan::{Actor, Catalog, NodeId};

/// The names of a build's machines.
#[derive(Clone, Debug, Default)]
pub struct Names {
    /// The nodes come first, and then the machines of client programs.
    machines: Vec<String>,
    nodes: u8,
    are_of_executables: bool,
}

impl Names {
    /// Those that a build gives.
    pub fn of(catalog: &Catalog) -> Names {
        let mut machines = catalog.host_names.clone();
        machines
            .extend((0..catalog.nodes).skip(machines.len()).map(|node| NodeId(node).to_string()));
        Names { machines, nodes: catalog.nodes, are_of_executables: !catalog.host_names.is_empty() }
    }

    /// Whether a description of executables gave them.
    pub fn are_of_executables(&self) -> bool {
        self.are_of_executables
    }

    /// In the order of their numbers.
    pub fn all(&self) -> &[String] {
        &self.machines
    }

    /// The machine that a user means by a host name, by `n2` or by `2`.
    pub fn find(&self, text: &str) -> Option<NodeId> {
        let named = self.machines.iter().position(|name| name == text);
        let number = named.or_else(|| text.strip_prefix('n').unwrap_or(text).parse().ok())?;
        u8::try_from(number).ok().filter(|_| number < self.machines.len()).map(NodeId)
    }

    /// What to call it.
    pub fn actor(&self, actor: Actor) -> String {
        let Actor::Node(node) = actor else { return actor.to_string() };
        self.machines.get(node.index()).cloned().unwrap_or_else(|| node.to_string())
    }

    /// Whether it is a simulated client, or a machine that runs a client program.
    pub fn is_client(&self, actor: Actor) -> bool {
        match actor {
            Actor::Node(node) => (self.nodes.into()..self.machines.len()).contains(&node.index()),
            Actor::Client(_) => true,
            Actor::World => false,
        }
    }

    /// Puts host names for `n0` and so on, in words that reprise wrote and that quote nothing of a system's.
    pub fn put_into(&self, text: &str) -> String {
        let rename = |piece: &str| {
            let word = piece.trim_end_matches(|last: char| !last.is_alphanumeric());
            let number = word.strip_prefix('n').and_then(|number| number.parse::<usize>().ok());
            let name = number.and_then(|number| self.machines.get(number));
            format!("{}{}", name.map_or(word, String::as_str), &piece[word.len()..])
        };
        text.split_inclusive([' ', ',', '(']).map(rename).collect()
    }

    /// Which machine is which, unless `n0` and so on say all. Plans and checks use those numbers.
    pub fn legend(&self) -> Option<String> {
        let describe = |(node, name): (NodeId, &String)| match (
            *name == node.to_string(),
            self.is_client(Actor::Node(node)),
        ) {
            (true, false) => None,
            (true, true) => Some(format!("{node} is a client")),
            (false, false) => Some(format!("{node} is {name}")),
            (false, true) => Some(format!("{node} is the client {name}")),
        };
        let numbered = (0..=u8::MAX).map(NodeId).zip(&self.machines);
        let phrases = Vec::from_iter(numbered.filter_map(describe));
        (!phrases.is_empty()).then(|| phrases.join(", "))
    }
}
