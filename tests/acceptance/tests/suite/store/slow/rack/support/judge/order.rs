//! Every operation must take effect at one instant between its sending and its answer.
//!
//! A counter's values give their order, a read follows the write whose value it saw, and a
//! connection's commands keep their order. Those facts are the edges of a graph, in which a
//! transaction is one step. The graph must have no cycle, and pushing each step's earliest time
//! along the edges must never pass a step's answer. Blind writes to a register leave their order
//! open, so each register then gets the zone test of Gibbons and Korach.

use super::*;

/// Its steps are the record's operations, and then some that nobody saw.
struct Graph {
    earliest: Vec<f64>,
    latest: Vec<f64>,
    after: Vec<Vec<usize>>,
}

/// For each value that a register had: its write, and then its reads.
type Members<'a> = HashMap<Value<'a>, Vec<usize>>;

pub(super) fn check(facts: &Facts, complaints: &mut Complaints) {
    let ops = complaints.ops;
    let mut graph = Graph {
        earliest: ops.iter().map(|op| op.sent).collect(),
        latest: ops
            .iter()
            .map(|op| if op.reply.is_error() { NEVER } else { op.answered })
            .collect(),
        after: vec![Vec::new(); ops.len()],
    };
    facts.pipelined.iter().for_each(|&(first, second)| graph.link(&[first], &[second]));
    facts.counters.iter().for_each(|(key, it)| graph.link_counter(key, it, complaints));
    let members = graph.link_reads(facts, complaints);
    let successors = graph.link_values(facts, &members, complaints);
    if graph.narrow(complaints) {
        graph.check_zones(&members, &successors, complaints);
        graph.check_mismatches(facts, &members, complaints);
    }
}

impl Graph {
    fn link(&mut self, firsts: &[usize], seconds: &[usize]) {
        for first in firsts {
            self.after[*first].extend(seconds.iter().filter(|it| *it != first));
        }
    }

    fn unseen_step(&mut self, latest: f64) -> usize {
        self.earliest.push(-NEVER);
        self.latest.push(latest);
        self.after.push(Vec::new());
        self.after.len() - 1
    }

    fn link_counter(&mut self, key: &str, counter: &Counter, complaints: &mut Complaints) {
        let mut values = BTreeMap::<i64, (Option<usize>, Vec<usize>)>::new();
        for &(value, place) in &counter.raised {
            let first = *values.entry(value).or_default().0.get_or_insert(place);
            if first != place || value < 1 {
                complaints.add(Kind::Lost, "two increments got one value", &[place, first]);
            }
        }
        let highest = counter.raised.iter().map(|it| it.0).max().unwrap_or(0);
        for &(value, place) in &counter.read {
            values.entry(value).or_default().1.push(place);
            if value < highest && complaints.ops[place].is_final {
                complaints.add(Kind::Lost, format_args!("{key} ended below {highest}"), &[place]);
            }
        }
        let (mut doubts, mut earlier, mut confirmed) = (counter.doubts.clone(), Vec::new(), 0);
        doubts.sort_by(f64::total_cmp);
        for (value, (writer, readers)) in values {
            confirmed += i64::from(writer.is_some());
            let writer = writer.unwrap_or_else(|| self.unseen_step(NEVER));
            self.link(&earlier, &[writer]);
            self.link(&[writer], &readers);
            earlier = [vec![writer], readers].concat();
            // So many increments up to here were not seen to succeed.
            let Ok(unseen @ 1..) = usize::try_from(value - confirmed) else { continue };
            match doubts.get(unseen - 1) {
                Some(sent) => self.earliest[writer] = sent.max(self.earliest[writer]),
                None => complaints.add(Kind::Effect, format_args!("{key} is too high"), &earlier),
            }
        }
    }

    fn link_reads<'a>(&mut self, facts: &Facts<'a>, complaints: &mut Complaints) -> Members<'a> {
        let is_confirmed =
            |place: &usize| !facts.refused.contains(place) && self.latest[*place] != NEVER;
        let confirmed = facts.writers.iter().filter(|it| is_confirmed(it.1)).map(|it| it.0);
        let mut waiting = Vec::from_iter(confirmed.chain(facts.readers.keys()));
        let mut members = Members::new();
        while let Some(value) = waiting.pop() {
            if members.contains_key(value) {
                continue;
            }
            let readers = facts.readers.get(value).map_or(&[][..], Vec::as_slice);
            let writer = match facts.writers.get(value).filter(|it| !facts.refused.contains(it)) {
                _ if value.1.is_none() => self.unseen_step(-NEVER),
                Some(writer) => *writer,
                None if readers.is_empty() => continue,
                None => {
                    complaints.add(
                        Kind::Effect,
                        "a value that was never written, or refused",
                        readers,
                    );
                    continue;
                }
            };
            self.link(&[writer], readers);
            members.insert(*value, [&[writer], readers].concat());
            waiting.extend(facts.replaces.get(value));
        }
        members
    }

    /// Orders the values of each register. Gives the value that a conditional write put after each.
    fn link_values<'a>(
        &mut self,
        facts: &Facts<'a>,
        members: &Members<'a>,
        complaints: &mut Complaints,
    ) -> HashMap<Value<'a>, Value<'a>> {
        let (mut successors, mut ends) = (HashMap::new(), HashMap::new());
        for (new, old) in &facts.replaces {
            let Some((later, earlier)) = members.get(new).zip(members.get(old)) else { continue };
            let first = successors.entry(*old).or_insert(*new);
            if first != new {
                let both = [later[0], members[first][0]];
                complaints.add(Kind::Lost, "two conditional writes replaced one value", &both);
            }
            self.link(earlier, &later[..1]);
        }
        for (old, new) in facts.sequences.iter().filter(|it| successors.get(&it.0) != Some(&it.1)) {
            let Some((later, earlier)) = members.get(new).zip(members.get(old)) else { continue };
            let end = *ends.entry(old).or_insert_with(|| {
                let end = self.unseen_step(NEVER);
                self.link(earlier, &[end]);
                end
            });
            self.link(&[end], &later[..1]);
        }
        successors
    }

    /// Pushes the times along the edges. Gives false if there is a cycle.
    fn narrow(&mut self, complaints: &mut Complaints) -> bool {
        let Graph { earliest, latest, after } = self;
        let mut waiting = vec![0_u32; after.len()];
        after.iter().flatten().for_each(|it| waiting[*it] += 1);
        let mut ready = Vec::from_iter((0..after.len()).filter(|it| waiting[*it] == 0));
        let (mut order, mut cause, mut is_stale) =
            (Vec::new(), Vec::from_iter(0..after.len()), false);
        while let Some(step) = ready.pop() {
            order.push(step);
            if earliest[step] > latest[step] {
                let text = "the first began after the second had ended, yet came before it";
                complaints.add(Kind::Stale, text, &[cause[step], step]);
                (earliest[step], is_stale) = (latest[step], true);
            }
            for &next in &after[step] {
                if earliest[step] > earliest[next] {
                    (earliest[next], cause[next]) = (earliest[step], cause[step]);
                }
                waiting[next] -= 1;
                ready.extend((waiting[next] == 0).then_some(next));
            }
        }
        if order.len() < after.len() {
            let text =
                "no order explains these, with each command atomic and each pipeline in order";
            complaints.add(Kind::Order, text, &self.short_cycle(&waiting));
            return false;
        }
        for step in order.into_iter().rev().filter(|_| !is_stale) {
            latest[step] = after[step].iter().fold(latest[step], |time, it| time.min(latest[*it]));
        }
        true
    }

    fn short_cycle(&self, waiting: &[u32]) -> Vec<usize> {
        let stuck = (0..waiting.len()).filter(|it| waiting[*it] > 0);
        let edges = stuck.flat_map(|step| self.after[step].iter().map(move |next| (*next, step)));
        let (before, mut seen) = (HashMap::<_, _>::from_iter(edges), HashSet::new());
        let mut start = *before.keys().next().unwrap();
        while seen.insert(start) {
            start = before[&start];
        }
        let (mut parents, mut queue) = (HashMap::new(), std::collections::VecDeque::from([start]));
        while !parents.contains_key(&start) {
            let step = queue.pop_front().unwrap();
            for &next in &self.after[step] {
                parents.entry(next).or_insert_with(|| {
                    queue.push_back(next);
                    step
                });
            }
        }
        std::iter::successors(Some(start), |it| Some(parents[it]).filter(|it| *it != start))
            .collect()
    }

    /// Of these steps, the one that must end first, and the one that can begin last.
    fn extremes(&self, steps: &[usize]) -> (usize, usize) {
        let first = steps.iter().min_by(|a, b| self.latest[**a].total_cmp(&self.latest[**b]));
        let last = steps.iter().max_by(|a, b| self.earliest[**a].total_cmp(&self.earliest[**b]));
        (*first.unwrap(), *last.unwrap())
    }

    /// Values that conditional writes tie together count as one. In a forward zone the register had
    /// that value throughout, and in a backward one at some point.
    fn check_zones(
        &self,
        members: &Members,
        successors: &HashMap<Value, Value>,
        complaints: &mut Complaints,
    ) {
        let followers = HashSet::<_>::from_iter(successors.values());
        let mut registers = HashMap::<_, Vec<_>>::new();
        for value in members.keys().filter(|it| !followers.contains(it)) {
            let tied = std::iter::successors(Some(value), |it| successors.get(*it));
            let (first, last) =
                self.extremes(&Vec::from_iter(tied.flat_map(|it| &members[it]).copied()));
            let (ends, begins) = (self.latest[first], self.earliest[last]);
            let zone = if ends < begins {
                (ends, begins, last, true)
            } else {
                (begins, ends, first, false)
            };
            registers.entry(value.0).or_default().push(zone);
        }
        for (key, mut zones) in registers {
            zones.sort_by(|a, b| a.partial_cmp(b).unwrap());
            let mut held = None;
            for (begin, end, step, is_forward) in zones {
                if let Some((from, to, holder)) = held
                    && begin > from
                    && (if is_forward { begin } else { end }) < to
                {
                    let text = format_args!("{key} had an old value after a newer one");
                    complaints.add(Kind::Stale, text, &[holder, step]);
                }
                if is_forward && held.is_none_or(|(_, to, _)| end > to) {
                    held = Some((begin, end, step));
                }
            }
        }
    }

    fn check_mismatches(&self, facts: &Facts, members: &Members, complaints: &mut Complaints) {
        let mut extremes = HashMap::new();
        for (expected, step) in &facts.mismatches {
            let Some(steps) = members.get(expected) else { continue };
            let (first, last) = *extremes.entry(expected).or_insert_with(|| self.extremes(steps));
            if self.latest[first] < self.earliest[*step] && self.latest[*step] < self.earliest[last]
            {
                complaints.add(Kind::Stale, "a condition that held was said not to", &[*step]);
            }
        }
    }
}
