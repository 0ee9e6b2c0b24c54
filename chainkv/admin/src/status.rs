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
        // A node takes a second or two to notice that its chain has broken.
        let has_chain = answered.iter().any(|status| is_in_whole_chain(status, &answered));
        let serving = answered.iter().filter(|status| has_chain && status.is("serving")).count();
        // A node that is still catching up serves too, but no other may be taken down meanwhile.
        let voters = answered.iter().filter(|status| status.is("voter"));
        let members = voters.filter(|status| is_in_whole_chain(status, &answered)).count();

        let findings = report::findings(&answered, if serving > 0 { members } else { 0 });
        Survey { statuses, serving, members, findings }
    }

    /// Whether all five serve in one chain and none is stopping or slow, so that one may be taken down.
    pub fn is_steady(&self) -> bool {
        let is_steady = |it: &Status| {
            it.is("serving") && it.field("slow") == "no" && it.field("slow_nodes").is_empty()
        };
        self.members >= NODES && self.statuses.iter().all(|it| it.as_ref().is_ok_and(is_steady))
    }
}

/// Whether every member of this node's chain, which is written like `n2>n0>n1`, says that it is in
/// that very chain.
fn is_in_whole_chain(status: &Status, answered: &[&Status]) -> bool {
    let agrees = |other: &Status| {
        ["cluster", "promised", "chain"].iter().all(|name| other.field(name) == status.field(name))
    };
    status.field("chain").split('>').all(|member| {
        let node = member.trim_start_matches('n');
        answered.iter().any(|other| other.field("node") == node && agrees(other))
    })
}
