//! What faults of bandwidth and of resources have in common.

/// What one fault imposes, and until when. A fault is named by its index in the plan.
#[derive(Clone, Copy)]
pub(crate) struct Limit {
    pub fault: usize,
    pub until: u64,
    pub amount: u64,
}

impl Limit {
    /// When `bytes` that begin to move at `from` have all moved, at `amount` bytes a second. Nothing
    /// is held up beyond the fault's end.
    pub fn moved_by(self, from: u64, bytes: usize) -> u64 {
        (from + (bytes as u64 * 1_000_000).div_ceil(self.amount)).min(self.until).max(from)
    }
}

/// The faults of one kind on one resource. Where they overlap, the harshest alone counts.
#[derive(Default)]
pub(crate) struct Limits(Vec<Limit>);

impl Limits {
    pub fn add(&mut self, limit: Limit) {
        self.0.push(limit);
    }

    #[inline]
    pub fn in_force(&self, now: u64) -> impl Iterator<Item = Limit> {
        self.0.iter().copied().filter(move |limit| now < limit.until)
    }

    /// The harshest, where the amount is a rate or a capacity.
    #[inline]
    pub fn least(&self, now: u64) -> Option<Limit> {
        self.in_force(now).min_by_key(|limit| limit.amount)
    }

    /// The longest delay and its fault, where the amount is a delay. None outlasts its fault.
    #[inline]
    pub fn delay(&self, now: u64) -> Option<(u64, usize)> {
        self.in_force(now).map(|it| (it.amount.min(it.until - now), it.fault)).max()
    }
}

/// What a process counts its descriptors for. The real host sets some aside for a handler node's
/// files, so that clients cannot take them.
#[derive(Clone, Copy)]
pub(crate) enum Pool {
    Files,
    Clients,
    /// All those of an executable.
    Program,
}

/// The `few_descriptors` faults on a machine.
#[derive(Default)]
pub(crate) struct Descriptors(Vec<(Limit, [Option<usize>; 3])>);

impl Descriptors {
    pub fn add(&mut self, spare: Limit) {
        self.0.push((spare, [None; 3]));
    }

    /// The fault that refuses one more to a process that has `open`. A fault fixes its limit the
    /// first time that it is asked, and keeps it for later processes.
    #[inline]
    pub fn refusal(&mut self, pool: Pool, now: u64, open: impl Fn() -> usize) -> Option<usize> {
        self.0.iter_mut().filter(|(spare, _)| now < spare.until).find_map(|(spare, limits)| {
            let open = open();
            let limit = *limits[pool as usize].get_or_insert(open + spare.amount as usize);
            (open >= limit).then_some(spare.fault)
        })
    }
}
