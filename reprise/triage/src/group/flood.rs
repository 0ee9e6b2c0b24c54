//! The failing seeds of one class, and which of them stand out.

use super::laws::Laws;
use crate::Cause;
use crate::signature::{Mark, Marks, Sort};
use reprise_plan::Seed;
use std::collections::{BTreeMap, BTreeSet};

/// Members that could not be examined, after which a class no longer has first claim.
const ATTEMPTS_MAX: usize = 3;
/// One plan may by chance show none of its bug's other symptoms, so with time to spare each class
/// has this many members examined, whether or not they are unusual.
const SAMPLES_MIN: usize = 3;
/// Members less unusual than this are not worth examining.
const NOVELTY_MIN: f64 = 0.5;
/// How much more surprising it is to break a law than to have an equally rare mark.
const LAW_WEIGHT: f64 = 30.0;

#[derive(Debug, Default)]
pub(super) struct Flood {
    members: BTreeMap<Seed, Marks>,
    /// How many members have each mark.
    counts: BTreeMap<Mark, usize>,
    taken: BTreeSet<Seed>,
    given_up: BTreeSet<Seed>,
}

impl Flood {
    pub fn add(&mut self, seed: Seed, marks: Marks) {
        if !self.members.contains_key(&seed) {
            marks.0.iter().for_each(|&mark| *self.counts.entry(mark).or_default() += 1);
            self.members.insert(seed, marks);
        }
    }

    /// Notes that a seed, if it is a member, is being examined.
    pub fn take(&mut self, seed: Seed) {
        if self.members.contains_key(&seed) {
            self.taken.insert(seed);
        }
    }

    pub fn give_up(&mut self, seed: Seed) {
        if self.taken.contains(&seed) {
            self.given_up.insert(seed);
        }
    }

    pub fn is_unexamined(&self) -> bool {
        self.taken.len() == self.given_up.len() && self.taken.len() < ATTEMPTS_MAX
    }

    /// The member that is furthest from both the flood and those already taken, with its novelty.
    ///
    /// Having a rare mark is surprising, and so is lacking a usual one, above all one of the
    /// `laws`. Each taken member that was surprising in the same way makes that less so.
    pub fn most_unusual(&self, laws: &Laws) -> Option<(f64, Seed)> {
        let mut untaken = self.members.iter().filter(|(seed, _)| !self.taken.contains(seed));
        if self.is_unexamined() {
            return untaken.next().map(|(&seed, _)| (f64::INFINITY, seed));
        }
        if self.taken.len() < SAMPLES_MIN {
            return untaken
                .next()
                .map(|(&seed, _)| (f64::MAX / (1 + self.taken.len()) as f64, seed));
        }
        let mut lacking_all = 0.0;
        let mut having = vec![0.0; 1 << u16::BITS];
        for (&mark, &count) in &self.counts {
            let taken = self.taken.iter().filter(|seed| self.members[seed].contains(mark)).count();
            let surprise = |count: usize, taken: usize| {
                let share = (count + 1) as f64 / (self.members.len() + 1) as f64;
                -share.ln() / ((taken + 1) * (taken + 1)) as f64
            };
            // What happened at some time in a long run is mostly noise.
            let weight = if mark.sort() == Sort::Ever { 0.0 } else { 1.0 };
            let lacking = if laws.contains(&mark) { LAW_WEIGHT } else { 2.0 * weight };
            let lacking = lacking * surprise(self.members.len() - count, self.taken.len() - taken);
            lacking_all += lacking;
            having[usize::from(mark.0)] = weight * surprise(count, taken) - lacking;
        }
        let novelty = |marks: &Marks| {
            lacking_all + marks.0.iter().map(|it| having[usize::from(it.0)]).sum::<f64>()
        };
        untaken
            .map(|(&seed, marks)| (novelty(marks), seed))
            .filter(|&(novelty, _)| novelty >= NOVELTY_MIN)
            .max_by(|a, b| a.0.total_cmp(&b.0))
    }

    /// Every member, with its home: that of the examined members that it most resembles, if there
    /// are any. `homes` places each examined seed among `causes`, with the laws whose breach put it
    /// there.
    pub fn assign(
        &self,
        homes: &BTreeMap<Seed, (usize, Laws)>,
        causes: &[&Cause],
    ) -> Vec<(Seed, Option<usize>)> {
        let mut examined = BTreeMap::<usize, Vec<_>>::new();
        for (seed, (home, breaks)) in homes {
            if let Some(marks) = self.members.get(seed) {
                examined.entry(*home).or_default().push((marks, breaks));
            }
        }
        let portraits: Vec<_> = examined
            .into_iter()
            .map(|(home, members)| (home, Portrait::new(self, &members, causes[home])))
            .collect();
        let likeliest = |marks: &Marks| {
            let fits = portraits.iter().map(|(home, portrait)| (portrait.fit(marks), *home));
            fits.max_by(|(a, _), (b, _)| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)))
                .map(|(_, home)| home)
        };
        let home = |seed, marks| homes.get(seed).map(|it| it.0).or_else(|| likeliest(marks));
        self.members.iter().map(|(seed, marks)| (*seed, home(seed, marks))).collect()
    }

    pub fn len(&self) -> usize {
        self.members.len()
    }

    pub fn has(&self, seed: Seed) -> bool {
        self.members.contains_key(&seed)
    }

    /// Whether a member has a mark.
    pub fn shows(&self, seed: Seed, mark: Mark) -> bool {
        self.members.get(&seed).is_some_and(|marks| marks.contains(mark))
    }

    /// The marks that at least this share of the members have.
    pub fn marks_of_at_least(&self, share: f64) -> impl Iterator<Item = Mark> {
        self.counts.keys().copied().filter(move |&mark| self.share(mark) >= share)
    }

    /// The share of the members that have a mark, kept clear of 0 and 1.
    pub fn share(&self, mark: Mark) -> f64 {
        (self.counts.get(&mark).unwrap_or(&0) + 1) as f64 / (self.members.len() + 2) as f64
    }
}

/// How one finding's members differ from the flood at large.
///
/// They were picked for being odd, so most of what sets them apart is noise. Only the marks that
/// their cause needs are believed, the words that they all use, and the laws that they break.
struct Portrait {
    breaks: Laws,
    /// Whether any of them breaks no law.
    is_lawful: bool,
    /// For each such mark, the log-likelihood ratios of having it and of lacking it.
    telling: Vec<(Mark, f64, f64)>,
    /// The log of the number of examined members.
    prior: f64,
}

impl Portrait {
    fn new(flood: &Flood, members: &[(&Marks, &Laws)], cause: &Cause) -> Portrait {
        let needed = cause.needs().map(|name| Mark::new(Sort::Near, name));
        let words = members[0].0.0.iter().copied().filter(|mark| mark.sort() == Sort::Word);
        let words = words.filter(|&word| members.iter().all(|(marks, _)| marks.contains(word)));
        let telling =
            needed.chain(words).filter(|mark| flood.counts.contains_key(mark)).map(|mark| {
                let having = members.iter().filter(|(marks, _)| marks.contains(mark)).count();
                let usual = flood.share(mark);
                let own = (having as f64 + usual / 4.0) / (members.len() as f64 + 0.25);
                (mark, (own / usual).ln(), ((1.0 - own) / (1.0 - usual)).ln())
            });
        Portrait {
            breaks: members.iter().flat_map(|(_, breaks)| *breaks).copied().collect(),
            is_lawful: members.iter().any(|(_, breaks)| breaks.is_empty()),
            telling: telling.collect(),
            prior: (members.len() as f64).ln(),
        }
    }

    /// How well a member agrees with them about laws, and then the log-likelihood of the rest.
    fn fit(&self, marks: &Marks) -> (usize, f64) {
        let agreement = match self.breaks.iter().filter(|&&law| !marks.contains(law)).count() {
            0 => usize::from(self.is_lawful),
            shared => 1 + shared,
        };
        let evidence = |&(mark, having, lacking): &(Mark, f64, f64)| {
            if marks.contains(mark) { having } else { lacking }
        };
        (agreement, self.prior + self.telling.iter().map(evidence).sum::<f64>())
    }
}
