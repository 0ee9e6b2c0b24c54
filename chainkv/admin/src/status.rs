//! The nodes' statuses, and what they show together.

use crate::{CallError, Console, report};
use chainkv_core::{NODES, Wait};
use std::collections::{BTreeMap, BTreeSet};

/// One node's answer to `CHAINKV STATUS`.
#[derive(Clone, Debug, Default)]
pub struct Status {
    /// Where it was asked.
    pub address: String,
    /// What it said, by name.
    pub fields: BTreeMap<String, String>,
}

impl Status {
    /// Reads the `name:value` lines of an answer.
    pub fn parse(address: &str, text: &str) -> Result<Status, CallError> {
        let fields = text.lines().filter_map(|line| line.split_once(':'));
        let fields = fields.map(|(name, value)| (name.into(), value.into())).collect();
        let status = Status { address: address.into(), fields };
        match status.field("boot_id") {
            "" => Err(CallError::Unanswered("this is not a chainkv node".into())),
            _ => Ok(status),
        }
    }

    /// Asks each address.
    pub async fn of_each(
        console: &impl Console,
        addresses: &[String],
    ) -> Vec<Result<Status, CallError>> {
        let answers = console.call_each(addresses, "CHAINKV STATUS").await;
        addresses
            .iter()
            .zip(answers)
            .map(|(address, text)| Status::parse(address, &text?))
            .collect()
    }

    /// A field, which is empty if the node gave none.
    pub fn field(&self, name: &str) -> &str {
        self.fields.get(name).map_or("", String::as_str)
    }

    /// A numeric field.
    pub fn number(&self, name: &str) -> u64 {
        self.field(name).parse().unwrap_or(0)
    }

    /// Whether a flag is set.
    pub fn is(&self, flag: &str) -> bool {
        self.field(flag) == "1"
    }

    /// What the node says that a person must see to.
    pub fn wait(&self) -> Option<Wait> {
        Wait::named(self.field("wait"))
    }
}

/// What `chainkv status` finds.
pub struct Survey {
    /// By address, its answer.
    pub statuses: Vec<Result<Status, CallError>>,
    /// How many nodes serve.
    pub serving: usize,
    /// How many of them vote in the chain.
    pub members: usize,
    /// What is wrong, in sentences.
    pub findings: Vec<String>,
}

impl Survey {
    /// Asks each address.
    pub async fn of(console: &impl Console, addresses: &[String]) -> Survey {
        let statuses = Status::of_each(console, addresses).await;
        // Several addresses may lead to one process.
        let mut processes = BTreeSet::new();
        let answered = statuses.iter().flatten().filter(|it| processes.insert(it.field("boot_id")));
        let answered: Vec<&Status> = answered.collect();
        // A node takes a second or two to notice that its chain has broken. So a chain serves if all
        // its members say so or, where some were not heard, if a read gets through.
        let mut unheard_max = 0;
        if !answered.iter().any(|it| unheard_members(it, &answered).is_some_and(|it| it.is_empty()))
        {
            let unsure = answered
                .iter()
                .filter(|it| it.is("serving") && unheard_members(it, &answered).is_some());
            let addresses = Vec::from_iter(unsure.map(|it| it.address.clone()));
            if !addresses.is_empty()
                && reads(console, &addresses).await.any(|is_answered| is_answered)
            {
                unheard_max = NODES;
            }
        }
        let unheard =
            |it: &&Status| unheard_members(it, &answered).filter(|it| it.len() <= unheard_max);
        let chain_lacks = answered.iter().find_map(unheard);
        let serving =
            answered.iter().filter(|it| chain_lacks.is_some() && it.is("serving")).count();
        // A node that is still catching up serves too, but no other may be taken down meanwhile.
        let members = answered.iter().filter(|it| it.is("voter") && unheard(it).is_some()).count();

        let (in_chain, unheard) = chain_lacks
            .filter(|_| serving > 0)
            .map(|it| (members + it.len(), it))
            .unwrap_or_default();
        let findings = report::findings(&answered, in_chain, &unheard);
        Survey { statuses, serving, members, findings }
    }

    /// Whether some node has set writes aside that no person has seen yet.
    pub fn has_unseen_loss(&self) -> bool {
        self.statuses.iter().flatten().any(|status| status.is("unseen_loss"))
    }

    /// Whether all five serve in one chain and none is stopping or slow, so that one may be taken down.
    pub fn is_steady(&self) -> bool {
        let is_steady = |it: &Status| {
            it.is("serving") && it.field("slow") == "no" && it.field("slow_nodes").is_empty()
        };
        self.members >= NODES && self.statuses.iter().all(|it| it.as_ref().is_ok_and(is_steady))
    }
}

/// Reads a key through each address, and says which answered.
pub(crate) async fn reads(
    console: &impl Console,
    addresses: &[String],
) -> impl Iterator<Item = bool> {
    console.call_each(addresses, "EXISTS any").await.into_iter().map(|answer| answer.is_ok())
}

/// The members of this node's chain, which is written like `n2>n0>n1`, that gave no status. It is nothing
/// if the node has no chain, or a member says that it is not in that very one.
fn unheard_members(status: &Status, answered: &[&Status]) -> Option<Vec<String>> {
    let agrees = |other: &&Status| {
        ["cluster", "promised", "chain"].iter().all(|name| other.field(name) == status.field(name))
    };
    let mut unheard = Vec::new();
    for member in status.field("chain").split('>') {
        let node = member.strip_prefix('n').filter(|node| node.parse::<u8>().is_ok())?;
        let mut answers = answered.iter().filter(|other| other.field("node") == node).peekable();
        if answers.peek().is_none() {
            unheard.push(node.into());
        } else if !answers.any(agrees) {
            return None;
        }
    }
    Some(unheard)
}
