//! Notices a disk that has one long sync after another by chance. While that lasts, no store could tell
//! it from one that a fault has slowed, and which it must drop.

use chainkv_core::{NODES, Settings};
use reprise::{Inspector, NodeId, Setup, Span};

/// Time to drop the node.
const AFTERMATH: Span = Span::secs(5);
/// A chain that has taken the node back has settled after this long.
const SETTLING: Span = Span::secs(15);

#[derive(Default)]
pub struct UnluckyDisks {
    /// A sync is long beyond this, and a disk seems slow once such syncs in a row add up to `spell_min`.
    long: Span,
    spell_min: Span,
    /// False if the longest syncs are too short for that ever to happen, which saves looking.
    is_possible: bool,
    /// By node, when its last sync ended, and when its disk was last quick or idle.
    spells: [(Span, Span); NODES],
    seen_at: Option<Span>,
    /// The last chain change that was put down to such a disk.
    explained_at: Option<Span>,
}

impl UnluckyDisks {
    pub fn new(setup: &Setup<'_>, settings: &Settings) -> UnluckyDisks {
        let [usual, tail] = ["sync_latency_us", "sync_tail_us"].map(|it| setup.settings[it]);
        let spell_min = Span::millis(settings.stall_ms.max(Settings::default().stall_ms)) * 3 / 4;
        UnluckyDisks {
            long: Span::micros(2 * usual).max(Span::millis(settings.slow_ms)),
            spell_min,
            is_possible: Span::micros(tail) * 4 > spell_min,
            ..UnluckyDisks::default()
        }
    }

    /// To be called when a node sends a message, as a member does after each sync.
    #[inline]
    pub fn look_at(&mut self, world: &dyn Inspector, node: NodeId) {
        if !self.is_possible {
            return;
        }
        let Some((ended_at, quick_at)) = self.spells.get_mut(node.index()) else { return };
        let (now, work) = (world.now(), world.disk_work(node));
        // Time counts from the sync before, since one that begins a file has others ahead of it.
        if let Some((_, ended)) = work.last_sync.filter(|it| it.1 != *ended_at)
            && ended <= std::mem::replace(ended_at, ended).max(*quick_at) + self.long
        {
            *quick_at = ended;
        }
        if work.syncing_since.is_none() && work.io_tasks_under_way == 0 && now > *ended_at {
            *quick_at = now;
        }
        if now >= *quick_at + self.spell_min {
            self.seen_at = Some(now);
        }
    }

    /// Whether such a disk may be the cause of a chain change now. If so it counts as a fault until a whole
    /// chain has settled, and changes meanwhile are held to the limits of `churn.rs`.
    pub fn explain_change(&mut self, now: Span, was_whole: bool) -> bool {
        let is_recovering = self.explained_at.is_some_and(|at| !was_whole || now < at + SETTLING);
        let is_explained = is_recovering || self.seen_at.is_some_and(|at| now < at + AFTERMATH);
        self.explained_at = is_explained.then_some(now);
        is_explained
    }
}

#[test]
fn bad_luck_explains_no_change_of_a_whole_chain_that_has_settled() {
    let mut disks = UnluckyDisks { seen_at: Some(Span::secs(9)), ..UnluckyDisks::default() };
    let changes = [(10, true), (30, false), (32, true), (50, false), (70, true)];
    let explained = changes.map(|(at, was_whole)| disks.explain_change(Span::secs(at), was_whole));
    assert_eq!(explained, [true, true, true, true, false]);
}
