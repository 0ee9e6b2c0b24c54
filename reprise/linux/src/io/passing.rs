//! Descriptors that are passed over Unix sockets. An object in flight has a reference of its own.

use super::{Kind, ObjectId};
use crate::kernel::{Running, Stop};
use std::collections::BTreeMap;

impl Running<'_> {
    /// Gives descriptors to up to `most` of the objects that came with what was just read, and
    /// closes the rest. Returns the descriptors, and whether any was closed.
    pub(super) fn accept_arrivals(
        &mut self,
        most: usize,
        closes_on_exec: bool,
    ) -> Result<(Vec<i32>, bool), Stop> {
        let mut numbers = Vec::new();
        for object in self.io.arrivals.clone().into_iter().take(most) {
            let number = self.process().descriptors.first_free(0);
            if !self.machine().allows_descriptor(number) {
                break;
            }
            numbers.push(self.add_descriptor(object, 0, closes_on_exec)? as i32);
        }
        let is_cut = numbers.len() < self.io.arrivals.len();
        self.release_arrivals();
        Ok((numbers, is_cut))
    }

    #[inline]
    pub(super) fn release_arrivals(&mut self) {
        while let Some(object) = self.io.arrivals.pop() {
            self.release(object);
        }
    }

    /// The objects in flight that whoever has this one could receive.
    fn receivable_through(&self, id: ObjectId) -> Vec<ObjectId> {
        match &self.io.objects[id].kind {
            Kind::Channel(channel) => channel.objects_in_flight().collect(),
            Kind::Listener(waiting) => waiting.iter().copied().collect(),
            _ => Vec::new(),
        }
    }

    /// Closes the sockets that are in flight only to each other, which counting never would.
    #[cold]
    pub(super) fn collect_unreachable_sockets(&mut self) {
        let all = self.io.objects.find_all(|_| true);
        let mut unreached = BTreeMap::<ObjectId, u32>::new();
        for object in all.iter().flat_map(|&it| self.receivable_through(it)) {
            *unreached.entry(object).or_default() += 1;
        }
        self.io.may_have_objects_in_flight = !unreached.is_empty();
        unreached.retain(|&id, in_flight| *in_flight >= self.io.objects[id].references);
        let mut reached = Vec::from_iter(all.into_iter().filter(|it| !unreached.contains_key(it)));
        while let Some(id) = reached.pop() {
            let next = self.receivable_through(id).into_iter();
            reached.extend(next.filter(|it| unreached.remove(it).is_some()));
        }
        let mut lost = Vec::new();
        for id in unreached.into_keys() {
            if let Kind::Channel(channel) = self.io.kind(id) {
                lost.extend(channel.take_objects_in_flight());
            }
        }
        self.release_all(lost);
    }
}
