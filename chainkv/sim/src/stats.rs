//! Counts of the work that a run did. The checks' own traffic is left out.

use crate::record::{FIRST_OWN_CLIENT, Hint, Record};
use chainkv_core::CheckEvent;
use reprise::Span;
use reprise::linearizability::OpId;
use std::collections::BTreeMap;

/// An operation that takes longer does not count towards a second's throughput.
const PROMPT: Span = Span::millis(100);

#[derive(Default)]
pub struct Stats {
    reads: u64,
    leased: u64,
    writes: u64,
    chain_changes: u64,
    chain_changes_in_flight: u64,
    crashes_in_flight: u64,
    checkpoints: u64,
    log_trims: u64,
    snapshots_installed: u64,
    catch_ups: u64,
    /// By the second in which they were sent: the operations that were carried out promptly.
    prompt: Vec<u32>,
}

impl Stats {
    /// Counts a check event. Chains are not counted as changes until first boot is over.
    pub fn emitted(&mut self, event: &CheckEvent, record: &Record, has_begun: bool) {
        match event {
            CheckEvent::ChainStarted(_) if has_begun => {
                self.chain_changes += 1;
                self.chain_changes_in_flight += u64::from(record.in_flight > 0);
            }
            CheckEvent::Checkpointed { .. } => self.checkpoints += 1,
            CheckEvent::LogTrimmed { .. } => self.log_trims += 1,
            CheckEvent::SnapshotInstalled => self.snapshots_installed += 1,
            CheckEvent::CaughtUp => self.catch_ups += 1,
            _ => {}
        }
    }

    /// Counts an operation that was carried out.
    pub fn answered(&mut self, record: &Record, op: OpId) {
        let details = record.details(op);
        if details.client < FIRST_OWN_CLIENT {
            let is_read = record.history.input(op).is_read();
            let is_leased = matches!(details.hint, Some(Hint::Read { leased: true, .. }));
            self.reads += u64::from(is_read);
            self.leased += u64::from(is_read & is_leased);
            self.writes += u64::from(!is_read);
            if details.ended.is_some_and(|ended| ended.at <= details.called.at + PROMPT) {
                count_in_second(&mut self.prompt, details.called.at);
            }
        }
    }

    pub fn crashed(&mut self, record: &Record) {
        self.crashes_in_flight += u64::from(record.in_flight > 0);
    }

    pub fn report(&self, record: &Record, into: &mut BTreeMap<String, u64>) {
        let Stats { reads, writes, leased, .. } = *self;
        let (refused, unknown) = (record.refused, record.called - record.refused - reads - writes);
        let mut sent = Vec::new();
        let all = record.history.ids().map(|op| record.details(op));
        all.filter(|it| it.client < FIRST_OWN_CLIENT)
            .for_each(|it| count_in_second(&mut sent, it.called.at));
        let prompt = self.prompt.iter().chain(std::iter::repeat(&0));
        let degraded = sent.iter().zip(prompt).filter(|&(sent, prompt)| prompt * 5 < sent * 4);
        let counts = [
            ("degraded_seconds", degraded.count() as u64),
            ("ops_ok", reads + writes),
            ("ops_refused", refused),
            ("ops_unknown", unknown),
            ("ops_abandoned", record.abandoned),
            ("longest_wait_ms", record.longest_wait.as_micros() / 1_000),
            ("writes_acked", writes),
            ("reads_ok", reads),
            ("lease_reads", leased),
            ("chain_changes", self.chain_changes),
            ("chain_changes_in_flight", self.chain_changes_in_flight),
            ("crashes_in_flight", self.crashes_in_flight),
            ("checkpoints", self.checkpoints),
            ("log_trims", self.log_trims),
            ("snapshots_installed", self.snapshots_installed),
            ("catch_ups", self.catch_ups),
        ];
        into.extend(counts.map(|(name, count)| (name.into(), count)));
    }
}

fn count_in_second(counts: &mut Vec<u32>, at: Span) {
    let second = (at.as_micros() / 1_000_000) as usize;
    counts.resize(counts.len().max(second + 1), 0);
    counts[second] += 1;
}
