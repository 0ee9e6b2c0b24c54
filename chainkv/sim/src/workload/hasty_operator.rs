//! An operator who forces recovery again and again, whether or not nodes are only cut off.
//!
//! It names only nodes whose disks have never been harmed. Any three of those include an intact
//! member of every chain, so no acknowledged write may be lost, and every check of safety applies.
//! An interrupted recovery may leave nodes in a lineage that came to nothing. `operator.rs` deals
//! with those.

use super::operator::log_in;
use super::resp::say;
use crate::checks::Chains;
use chainkv_core::{Member, NODES};
use reprise::{Clients, ConnId};
use std::collections::VecDeque;

/// With more, the nodes would in time refuse other clients.
const CONNECTIONS_MAX: usize = 256;

#[derive(Default)]
pub struct HastyOperator {
    pub(super) orders: usize,
    /// The connections of the latest orders, which may still be on their way.
    conns: VecDeque<ConnId>,
}

impl HastyOperator {
    /// Each order goes to the next node, and names it with the two that follow it.
    pub fn force(&mut self, clients: &mut dyn Clients, chains: &Chains, password: Option<&str>) {
        let mut named: Vec<Member> = chains.unharmed().collect();
        if named.len() <= NODES / 2 {
            return;
        }
        let first = self.orders % named.len();
        named.rotate_left(first);
        named.truncate(NODES / 2 + 1);
        self.orders += 1;
        let ids: Vec<_> = named.iter().map(|it| format!("{:x}", it.boot.0)).collect();
        let conn = log_in(clients, named[0].node, password);
        say(clients, conn, &format!("CHAINKV RECOVER {}", ids.join(" ")));
        self.conns.push_back(conn);
        if self.conns.len() > CONNECTIONS_MAX {
            self.conns.pop_front().into_iter().for_each(|conn| clients.close(conn));
        }
    }
}
