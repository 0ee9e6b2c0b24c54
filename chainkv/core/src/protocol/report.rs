//! How a node describes itself, to operators and to the simulator.

use super::Protocol;
use alloc::format;
use alloc::string::{String, ToString};

/// A part that a node can play. It may play several.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// First in its chain.
    Head,
    /// Neither first nor last.
    Middle,
    /// Last in its chain.
    Tail,
    /// In no chain.
    Outsider,
    /// Forming a chain.
    Proposer,
    /// Has been in a chain since it booted.
    Voter,
}

impl Role {
    /// Every role, with its name.
    pub const ALL: [(Role, &str); 6] = [
        (Role::Head, "head"),
        (Role::Middle, "middle"),
        (Role::Tail, "tail"),
        (Role::Outsider, "outsider"),
        (Role::Proposer, "proposer"),
        (Role::Voter, "voter"),
    ];
}

impl Protocol {
    pub(crate) fn has_role(&self, role: Role) -> bool {
        let place = match &self.membership {
            None => Role::Outsider,
            Some(member) if member.upstream.is_none() => Role::Head,
            Some(member) if member.downstream.is_none() => Role::Tail,
            Some(_) => Role::Middle,
        };
        match role {
            Role::Proposer => self.proposal.is_some(),
            Role::Voter => self.voter,
            _ => role == place,
        }
    }

    /// `name:value` lines, as Redis's `INFO` has them.
    pub(crate) fn describe(&self) -> String {
        let (store, log) = (&self.store, &self.store.log);
        let role = Role::ALL.into_iter().find(|&(role, _)| self.has_role(role));
        let chain = self.membership.as_ref().map(|member| member.chain.to_string());
        let tail = self.membership.as_ref().filter(|member| member.downstream.is_none());
        let has_lease = tail.is_some_and(|tail| tail.lease.refusal().is_none());
        let snapshot = self.copier.snapshot.as_ref();
        let flag = |flag: bool| u8::from(flag).to_string();
        let lines = [
            ("node", self.me.node.0.to_string()),
            ("cluster", format!("{:016x}", store.config.cluster)),
            ("boot_id", format!("{:016x}", self.me.boot.0)),
            ("serving", flag(self.knows_serving_chain(self.ticked_at))),
            ("role", role.map_or("", |(_, name)| name).into()),
            ("chain", chain.unwrap_or_else(|| "none".into())),
            ("voter", flag(self.voter)),
            ("blank", flag(log.is_blank())),
            ("lease", flag(has_lease)),
            ("promised", format!("{:?}", log.promised())),
            ("rank", format!("{:?}", log.rank())),
            ("last_index", log.last().index.to_string()),
            ("committed_index", store.committed().to_string()),
            ("applied_index", store.applied().index.to_string()),
            ("checkpoint_index", store.checkpoint().index.to_string()),
            ("log_base_index", log.base().index.to_string()),
            ("snapshot_received_bytes", snapshot.map_or(0, |it| it.received_bytes).to_string()),
        ];
        lines.iter().map(|(name, value)| format!("{name}:{value}\r\n")).collect()
    }
}
