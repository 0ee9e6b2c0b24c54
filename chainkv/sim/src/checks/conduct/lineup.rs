//! Verifies that a chain which could do without a node does not take it, if by its own report it
//! is further behind than `join_lag_entries`, or does not hear another member. Everyone would wait
//! while it copied, or the chain would break at once. No member of the last chain is too far behind.
//!
//! It leaves alone first boot, which takes every node, and what the head reports to itself.

use super::troubles::has_fired;
use super::{SETTINGS, Scene};
use chainkv_core::{Chain, Epoch, Member, NODES, Position, Status};
use reprise_host::{NodeId, Span};
use reprise_plan::Violation;

pub struct Lineup {
    lag_max: u64,
    /// Each node's reports for the last epoch that it promised. The proposer may have used any.
    reports: [Vec<Status>; NODES],
    /// The last epoch whose quorum was all five nodes.
    unanimous: Option<Epoch>,
}

impl Lineup {
    pub fn new(lag_max: u64) -> Lineup {
        Lineup { lag_max, reports: Default::default(), unanimous: None }
    }

    pub fn sealed(&mut self, node: NodeId, status: Status) {
        let reports = &mut self.reports[node.index()];
        reports.retain(|earlier| earlier.promised == status.promised);
        reports.push(status);
    }

    /// Whether the epoch's quorum is all five nodes, and the other four reported this index or later.
    pub fn all_reported(&self, epoch: Epoch, index: u64) -> bool {
        let is_near = |it: &Status| it.promised == epoch && it.rank.index >= index;
        self.unanimous == Some(epoch)
            && self.reports.iter().filter(|it| it.first().is_some_and(is_near)).count() == NODES - 1
    }

    pub fn picked(
        &mut self,
        Scene { world, chains, .. }: &Scene<'_>,
        chain: &Chain,
        quorum: &[Member],
        log: Position,
    ) -> Result<(), Violation> {
        if quorum.len() == NODES {
            self.unanimous = Some(chain.epoch);
        }
        if chain.members.len() <= NODES / 2 + 1 {
            return Ok(());
        }
        let last_members = chains.of_epoch(log.epoch).map_or(&[][..], |last| &last.members);
        for member @ &Member { node, .. } in &chain.members[1..] {
            // A later process on the machine may have reported too, but it is not the one picked.
            let is_its = |it: &&Status| (it.boot, it.promised) == (member.boot, chain.epoch);
            let reports = || self.reports[node.index()].iter().filter(is_its);
            let always = |is_so: &dyn Fn(&Status) -> bool| {
                reports().next().is_some() && reports().all(is_so)
            };
            let mut others = chain.members.iter().map(|it| it.node).filter(|&other| other != node);
            let lags = |it: &Status| !it.level && it.rank.index + self.lag_max < log.index;
            let (symptom, why) = if !last_members.contains(member) && always(&lags) {
                ("a laggard is put in the chain", format!("lacks over {} entries", self.lag_max))
            } else if let Some(other) =
                others.find(|&other| always(&|it| !it.hears.contains(other)))
            {
                ("a node that is cut off is put in the chain", format!("does not hear {other}"))
            } else {
                continue;
            };
            if !has_fired(*world, "chain.take_laggards", Span::ZERO) {
                let summary =
                    format!("{node} was picked for {chain}, though it said that it {why}");
                return Err(Violation {
                    nodes: vec![node],
                    ..Violation::new(SETTINGS.0, symptom, summary)
                });
            }
        }
        Ok(())
    }
}
