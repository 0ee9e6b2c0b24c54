//! Every request that was ever seen on any disk. They are filed by their index in the log, because
//! those that are asked for are nearly always the latest.

use super::durable_log::Fingerprint;
use crate::model::Command;
use crate::record::USUAL_ENTRIES;
use std::cmp::Reverse;
use std::ops::Range;

pub struct SeenRequests {
    requests: Vec<Request>,
    /// By index: the place in `requests` of the last one seen there.
    latest: Vec<Option<u32>>,
    commands: Vec<Option<Command>>,
}

struct Request {
    fingerprint: Fingerprint,
    index: u64,
    commands: Range<usize>,
    /// Their size as they are encoded.
    bytes: u32,
    /// The one seen before it at that index, in a log that was later cut back.
    rival: Option<u32>,
}

impl Default for SeenRequests {
    fn default() -> SeenRequests {
        SeenRequests {
            requests: Vec::with_capacity(USUAL_ENTRIES),
            latest: Vec::with_capacity(USUAL_ENTRIES),
            commands: Vec::with_capacity(2 * USUAL_ENTRIES),
        }
    }
}

impl SeenRequests {
    /// Looks at `commands` only if the request is new.
    pub fn add(
        &mut self,
        index: u64,
        fingerprint: Fingerprint,
        bytes: usize,
        commands: impl Iterator<Item = Option<Command>>,
    ) {
        if self.commands(index, fingerprint).is_some() {
            return;
        }
        self.latest.resize(self.latest.len().max(index as usize + 1), None);
        let rival = self.latest[index as usize].replace(self.requests.len() as u32);
        let first = self.commands.len();
        self.commands.extend(commands);
        let commands = first..self.commands.len();
        self.requests.push(Request { fingerprint, index, commands, bytes: bytes as u32, rival });
    }

    pub fn commands(&self, index: u64, fingerprint: Fingerprint) -> Option<&[Option<Command>]> {
        self.sized(index, fingerprint).map(|(_, commands)| commands)
    }

    /// The same, with their size in bytes.
    pub fn sized(&self, index: u64, fingerprint: Fingerprint) -> Option<(u64, &[Option<Command>])> {
        let mut request = &self.requests[(*self.latest.get(index as usize)?)? as usize];
        while request.fingerprint != fingerprint {
            request = &self.requests[request.rival? as usize];
        }
        Some((request.bytes.into(), &self.commands[request.commands.clone()]))
    }

    /// Every request that holds this command, with its index, the latest first.
    pub fn holding(&self, command: &Command) -> Vec<(u64, Fingerprint)> {
        let holds = |it: &&Request| self.commands[it.commands.clone()].contains(&Some(*command));
        let found = self.requests.iter().filter(holds);
        let mut found: Vec<_> = found.map(|it| (it.index, it.fingerprint)).collect();
        found.sort_unstable_by_key(|&found| Reverse(found));
        found
    }
}
