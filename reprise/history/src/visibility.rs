//! Which calls must take which earlier ones into account, under each [`Guarantee`].

use crate::graph::Graph;
use crate::history::{CallId, Moment, Word};
use crate::promises::Guarantee;
use crate::report::{Checked, require};
use crate::run::Run;

/// A call's reading or writing of one key.
#[derive(Clone, Copy)]
pub struct Access {
    pub call: CallId,
    pub key: Word,
    pub is_write: bool,
    /// What it read or wrote, as a node of the caller's graph.
    pub node: usize,
}

/// The moment from which an access binds later ones, or at which it is bound by earlier ones.
pub struct Point {
    /// Only accesses of one key, and for some guarantees of one session, bind each other.
    scope: (Word, u32),
    moment: Moment,
    pub binds: bool,
    pub access: u32,
}

/// The points of some accesses under one guarantee.
pub struct Timeline {
    guarantee: Guarantee,
    points: Vec<Point>,
}

impl Timeline {
    pub fn new(run: &Run, accesses: &[Access], guarantee: Guarantee) -> Timeline {
        let mut points = Vec::new();
        for (access, &Access { call, key, is_write, .. }) in (0..).zip(accesses) {
            let (session, ended) = (run.history.calls[call].session, run.confirmed[call]);
            let (session, binds_from) = match guarantee {
                Guarantee::ReadYourWrites => (session, ended.filter(|_| is_write)),
                Guarantee::MonotonicReads if is_write => continue,
                Guarantee::MonotonicReads => (session, ended),
                Guarantee::Fresh => (0, ended),
                Guarantee::Convergence => (0, ended.map(|it| run.converged(it))),
            };
            let scope = (key, session);
            points.push(Point { scope, moment: run.began(call), binds: false, access });
            points.extend(binds_from.map(|moment| Point { scope, moment, binds: true, access }));
        }
        points.sort_unstable_by_key(|point| (point.scope, point.moment, point.access));
        Timeline { guarantee, points }
    }

    /// Each scope's points, in order of time.
    pub fn scopes(&self) -> impl Iterator<Item = &[Point]> {
        self.points.chunk_by(|a, b| a.scope == b.scope)
    }

    /// The guarantee must ask some read to show a write, and freshness must ask it of a final one.
    /// A read that `found_nothing` asks nothing of later ones.
    pub fn check_was_tested(
        &self,
        run: &Run,
        accesses: &[Access],
        found_nothing: impl Fn(Access) -> bool,
    ) -> Checked {
        let asks = |point: &Point| point.binds && !found_nothing(accesses[point.access as usize]);
        let is_final = run.final_reads(accesses.iter().filter(|it| it.is_write).map(|it| it.call));
        let counts = |Access { call, is_write, .. }| {
            !is_write && (self.guarantee != Guarantee::Fresh || is_final(call))
        };
        let mut bound = self.scopes().flat_map(|it| it.iter().skip_while(|point| !asks(point)));
        let is_tested = bound.any(|point| !point.binds && counts(accesses[point.access as usize]));
        require(is_tested, self.guarantee.untested())
    }

    /// Adds a path from each access's node to those of all the accesses that it binds.
    pub fn add_to(&self, graph: &mut Graph<CallId>, accesses: &[Access]) {
        for points in self.scopes() {
            let (mut latest, mut has_exit) = (None, true);
            for point in points {
                let Access { call, node, .. } = accesses[point.access as usize];
                if point.binds && has_exit {
                    let junction = graph.add_junction();
                    if let Some(earlier) = latest.replace(junction) {
                        graph.add_edge(earlier, junction, None);
                    }
                }
                has_exit = !point.binds;
                match latest {
                    Some(junction) if point.binds => graph.add_edge(node, junction, Some(call)),
                    Some(junction) => graph.add_edge(junction, node, Some(call)),
                    None => {}
                }
            }
        }
    }
}

impl Guarantee {
    /// In a fixed order, so that a symptom does not depend on how a description lists them.
    pub(crate) fn sorted(guarantees: &[Guarantee]) -> std::collections::BTreeSet<Guarantee> {
        guarantees.iter().copied().collect()
    }

    /// Why it was not put to the test, if it bound no read.
    fn untested(self) -> &'static str {
        match self {
            Guarantee::ReadYourWrites => {
                "no session read what it had written; make a session's calls under one ID"
            }
            Guarantee::MonotonicReads => {
                "no session read a key again after it had found something there; make a \
                 session's calls under one ID"
            }
            Guarantee::Fresh => {
                "there was no final read; have a client read what was written, in the calm or \
                 after the last write"
            }
            Guarantee::Convergence => {
                "there was no final read; have clients go on reading until `converge_within` after \
                 the last fault"
            }
        }
    }
}
