//! What each running process has been told, and has said, as the wire shows it.
//!
//! A node that acts on what it knows cannot be blamed for a fault, so checks that rest on this need
//! no excuses. Each question is answered on the safe side: *surely*, or *perhaps*.

use chainkv_core::{Chain, Epoch, Member, NODES, Settings, Status};
use reprise_host::{NodeId, Span};

/// A peer's latest status, and when it arrived.
#[derive(Clone, Copy)]
pub struct Word {
    pub status: Status,
    pub at: Span,
    /// Whether the process has not yet said that it no longer hears this peer.
    may_count: bool,
}

/// A timeout has surely not run out by this time, on a clock that is 1% fast.
fn within(millis: u64) -> Span {
    Span::millis(millis) * 98 / 100
}

/// A chain waits for any member that syncs within this time, however quick the others are.
const SYNC_MS_MAX: u32 = 1_500;

/// One process's knowledge.
#[derive(Default)]
pub struct Hearsay {
    silence: Span,
    stall: Span,
    words: [Option<Word>; NODES],
    /// The last status that it sent, and when.
    pub said: Option<(Status, Span)>,
    /// It has promised this at least.
    promised: Epoch,
    /// The last chain that it was asked to join, whether or not it did.
    chain: Option<Chain>,
    /// When it first and last learnt that this chain had committed something.
    commits: Option<(Span, Span)>,
    /// The last such time that a tick has followed.
    progress_at: Option<Span>,
    /// Whether a heartbeat has followed the first.
    has_started: bool,
    /// The highest index that has been acknowledged to it.
    pub committed: u64,
    /// How many heartbeats it has sent since it was last sent something to copy.
    pub fed: Option<u32>,
}

impl Hearsay {
    pub fn new(settings: &Settings) -> Hearsay {
        let (silence, stall) = (within(settings.silence_ms), within(settings.stall_ms));
        Hearsay { silence, stall, ..Hearsay::default() }
    }

    /// Says whether the peer has surely been heard all the time since its last word.
    pub fn told(&mut self, peer: NodeId, status: Status, at: Span) -> bool {
        let last = self.words[peer.index()].replace(Word { status, at, may_count: true });
        last.is_some_and(|last| at < last.at + self.silence)
    }

    /// A seal shows that its sender is proposing.
    pub fn sealed_by(&mut self, peer: NodeId) {
        self.words[peer.index()].iter_mut().for_each(|word| word.status.proposing = true);
    }

    pub fn says(&mut self, status: Status, at: Span) {
        self.said = Some((status, at));
        self.promises(status.promised);
        for (peer, word) in (0..).map(NodeId).zip(&mut self.words) {
            word.iter_mut().for_each(|word| word.may_count = status.hears.contains(peer));
        }
    }

    /// Every heartbeat comes from a tick, except for the one that follows a chain's first commit.
    pub fn sends_heartbeat(&mut self) {
        let is_tick = std::mem::replace(&mut self.has_started, self.commits.is_some());
        self.progress_at = self.commits.map(|(_, last)| last).filter(|_| is_tick);
        self.fed.iter_mut().for_each(|heartbeats| *heartbeats += 1);
    }

    pub fn promises(&mut self, epoch: Epoch) {
        self.promised = self.promised.max(epoch);
    }

    pub fn invited(&mut self, chain: &Chain) {
        if self.chain.as_ref().is_none_or(|known| known.epoch < chain.epoch) {
            (self.chain, self.commits, self.progress_at) = (Some(chain.clone()), None, None);
            self.has_started = false;
        }
    }

    pub fn acknowledged(&mut self, epoch: Epoch, index: u64, now: Span) {
        if self.chain.as_ref().is_some_and(|chain| chain.epoch == epoch) && index > self.committed {
            self.committed = index;
            self.commits.get_or_insert((now, now)).1 = now;
        }
    }

    pub fn was_invited(&self) -> bool {
        self.chain.is_some()
    }

    pub fn is_surely_outside(&self) -> bool {
        self.chain.as_ref().is_none_or(|chain| chain.epoch < self.promised)
    }

    /// The chain in which it has been serving, unless it has only just left, and since when.
    pub fn serving(&self) -> Option<(&Chain, Span)> {
        let chain = self.chain.as_ref().filter(|_| !self.is_surely_outside())?;
        Some((chain, self.commits?.0))
    }

    pub fn word(&self, peer: NodeId) -> Option<&Word> {
        self.words[peer.index()].as_ref()
    }

    fn words(&self) -> impl Iterator<Item = (NodeId, &Word)> {
        (0..).map(NodeId).zip(&self.words).filter_map(|(peer, word)| Some((peer, word.as_ref()?)))
    }

    pub fn surely_heard(&self, now: Span) -> impl Iterator<Item = (NodeId, &Word)> {
        self.words().filter(move |(_, word)| now < word.at + self.silence)
    }

    pub fn perhaps_heard(&self) -> impl Iterator<Item = (NodeId, &Word)> {
        self.words().filter(|(_, word)| word.may_count)
    }

    /// The peers that it surely knows to have logs that outrank its own, and go beyond this index.
    pub fn peers_beyond(&self, index: u64, now: Span) -> impl Iterator<Item = (NodeId, &Status)> {
        let epoch = self.said.map(|(own, _)| own.rank.epoch);
        let heard = self.surely_heard(now).map(|(peer, word)| (peer, &word.status));
        heard.filter(move |(_, it)| Some(it.rank.epoch) >= epoch && it.rank.index > index)
    }

    /// The chain in which it is serving, if all that it knows speaks for that: every member is in
    /// touch, and the chain commits, or else most nodes are overloaded and no other would.
    pub fn sound_chain(&self, me: NodeId, own_sync_ms: u32, now: Span) -> Option<&Chain> {
        let (chain, _) = self.serving()?;
        let is_in_touch = |member: &Member| {
            self.word(member.node).is_some_and(|Word { status, at, .. }| {
                (now < *at + self.silence && status.hears.contains(me))
                    && (status.boot == member.boot && status.promised <= chain.epoch)
            })
        };
        let others = || chain.members.iter().filter(|member| member.node != me);
        let syncs = others().filter_map(|it| Some(self.word(it.node)?.status.sync_ms));
        let pass = syncs.chain([own_sync_ms]).filter(|&it| it <= SYNC_MS_MAX).sum::<u32>();
        let commits =
            self.progress_at.is_some_and(|at| now < at + self.stall + within(pass.into()));
        let congested = || self.surely_heard(now).filter(|(_, word)| word.status.congested);
        let is_overloaded = || congested().count() > NODES / 2;
        (others().all(is_in_touch) && (commits || is_overloaded())).then_some(chain)
    }
}
