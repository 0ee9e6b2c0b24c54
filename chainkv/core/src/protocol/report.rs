//! How a node describes itself, to operators and to the simulator.

use super::Protocol;
use crate::{Slowness, WIRE_VERSION, Wait};
use alloc::format;
use alloc::string::{String, ToString};
use alloc::vec::Vec;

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
    NonMember,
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
        (Role::NonMember, "non_member"),
        (Role::Proposer, "proposer"),
        (Role::Voter, "voter"),
    ];
}

impl Protocol {
    /// The room on the disk, as it was about a second ago.
    pub(crate) fn free_bytes(&self) -> Option<u64> {
        self.store.free_space.bytes
    }

    pub(crate) fn has_role(&self, role: Role) -> bool {
        let place = match &self.membership {
            None => Role::NonMember,
            Some(member) if member.upstream.is_none() => Role::Head,
            Some(member) if member.downstream.is_none() => Role::Tail,
            Some(_) => Role::Middle,
        };
        match role {
            Role::Proposer => self.reconfiguration.is_proposing(),
            Role::Voter => self.voted_in.is_some(),
            _ => role == place,
        }
    }

    /// Whether a chain was serving at the last tick, as far as this node knows.
    pub(crate) fn is_serving(&self) -> bool {
        self.knows_serving_chain(self.health.ticked_at())
    }

    /// `name:value` lines, as Redis's `INFO` has them.
    pub(crate) fn describe(&self) -> String {
        let (store, log) = (&self.store, &self.store.log);
        let role = Role::ALL.into_iter().find(|&(role, _)| self.has_role(role));
        let chain = self.membership.as_ref().map(|member| member.chain.to_string());
        let tail = self.membership.as_ref().filter(|member| member.downstream.is_none());
        let now = self.health.ticked_at();
        let has_lease = tail.is_some_and(|tail| tail.lease.lasts_until(now));
        let (rebuild_bytes, rebuild_total_bytes) = self.catch_up.snapshot.progress();
        let peers = self.health.peers.heard(now).map(|(node, peer)| (node, peer.slow));
        let slow = peers.chain([(self.me.node, self.health.slow())]);
        let slow: Vec<_> = slow
            .filter(|(_, it)| it.is_some_and(|it| it != Slowness::Stopping))
            .map(|(node, _)| node.to_string())
            .collect();
        let others: Vec<_> =
            self.of_other_lineages(now).map(|(node, _)| node.to_string()).collect();
        let (wait, wait_nodes) = self.wait(now).unzip();
        let wait_nodes: Vec<_> =
            wait_nodes.unwrap_or_default().iter().map(|it| it.to_string()).collect();
        let replaced: Vec<_> = self.replaced_nodes(now).iter().map(|it| it.to_string()).collect();
        let delays = self.health.delays(now);
        let is_mending = store.found_damage && (log.is_blank() || store.is_restored);
        let flag = |flag: bool| u8::from(flag).to_string();
        let lines = [
            ("node", self.me.node.0.to_string()),
            ("cluster", format!("{:016x}", store.config.cluster)),
            ("lineage", log.lineage().id.to_string()),
            ("other_lineages", others.join(",")),
            ("boot_id", format!("{:016x}", self.me.boot.0)),
            ("serving", flag(self.is_serving())),
            ("role", role.map_or("", |(_, name)| name).into()),
            ("chain", chain.unwrap_or_else(|| "none".into())),
            ("voter", flag(self.voted_in.is_some())),
            ("blank", flag(log.is_blank())),
            ("backup", flag(store.is_backup())),
            ("lease", flag(has_lease)),
            ("never_frozen", flag(self.is_never_frozen())),
            ("promised", format!("{:?}", log.promised())),
            ("last_position", format!("{:?}", log.last_position())),
            ("last_index", log.last().index.to_string()),
            ("committed_index", store.committed().to_string()),
            ("applied_index", store.applied().index.to_string()),
            ("checkpoint_index", store.checkpoint().index.to_string()),
            ("log_base_index", log.base().index.to_string()),
            ("quorum", flag(self.sees_quorum(now))),
            ("wait", wait.map_or("none", Wait::name).into()),
            ("wait_nodes", wait_nodes.join(",")),
            ("replaced_nodes", replaced.join(",")),
            ("slow", self.health.slow().map_or("no".into(), |cause| cause.to_string())),
            ("slow_nodes", slow.join(",")),
            ("sync_ms", delays.sync_ms.to_string()),
            ("round_trip_ms", delays.round_trip_ms.to_string()),
            ("rebuild_bytes", rebuild_bytes.to_string()),
            ("rebuild_total_bytes", rebuild_total_bytes.to_string()),
            ("damage_found", flag(is_mending || store.damage.exists())),
            ("unseen_loss", flag(store.unseen_loss.exists())),
            ("scrubbed_bytes", store.scrub.bytes_read.to_string()),
            ("keys_estimate", store.keys_estimate().to_string()),
            ("state_bytes", store.state_bytes().to_string()),
            ("protocol", WIRE_VERSION.to_string()),
        ];
        lines.iter().flat_map(|(name, value)| [name, ":", value, "\r\n"]).collect()
    }
}
