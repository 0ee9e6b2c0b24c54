//! [`Host::sync`](reprise_host::Host::sync) and
//! [`Host::write_and_sync`](reprise_host::Host::write_and_sync).
//!
//! On a real host another thread makes the write. It may be done before the handler's next call, or
//! after later writes, or never, if the process dies. So some processes' writes are made late.

use super::{Context, Due, Input};
use crate::Rng;
use crate::luck::{Purpose, mix};
use reprise_host::{DiskError, File, Span};
use reprise_plan::Effect;
use std::sync::Arc;

/// Of processes. The others' writes need no event of their own.
const LATE_PERCENT: u32 = 30;

pub(crate) struct LateWrite {
    id: u32,
    file: Arc<dyn File>,
    offset: u64,
    bytes: Vec<u8>,
    token: u64,
    sync_ends: u64,
}

impl Context<'_, '_> {
    pub(super) fn begin_write(
        &mut self,
        file: &Arc<dyn File>,
        offset: u64,
        bytes: &[u8],
        token: u64,
    ) {
        let node = self.node;
        let (key, life) =
            (self.world.key(Purpose::LateWrite, node.0.into()), self.world.machine(node).life);
        if !Rng::new(mix(key, life.into())).percent(LATE_PERCENT) {
            return self.write_now(file, (offset, bytes), token, None);
        }
        if !self.step() {
            return;
        }
        let (now, sync_ends) = (self.local_time(), self.draw_end_of_sync());
        let machine = self.world.machine(node);
        let id = machine.late_writes.last().map_or(0, |last| last.id + 1);
        let (file, bytes) = (file.clone(), bytes.to_vec());
        machine.late_writes.push(LateWrite { id, file, offset, bytes, token, sync_ends });
        let delay = Rng::new(mix(key, mix(now, id.into()))).below((sync_ends - now).max(1));
        self.world.schedule(now + delay, Due::Inbound(node, Input::LateWrite { life, write: id }));
    }

    pub fn make_late_write(&mut self, id: u32) {
        let writes = &mut self.world.machine(self.node).late_writes;
        let place = writes.iter().position(|it| it.id == id).expect("the write was begun");
        let LateWrite { file, offset, bytes, token, sync_ends, .. } = writes.remove(place);
        self.write_now(&file, (offset, &bytes), token, Some(sync_ends));
    }

    /// The write is volatile until its sync ends. A stall holds up only that.
    fn write_now(
        &mut self,
        file: &Arc<dyn File>,
        (offset, bytes): (u64, &[u8]),
        token: u64,
        sync_ends: Option<u64>,
    ) {
        let written = self.world.machine(self.node).mount.unstalled(|| file.write(offset, bytes));
        if !self.step() {
            return;
        }
        let Err(error) = written else { return self.begin_sync(file, token, sync_ends) };
        let is_full = error == DiskError::Full;
        let (node, life) = (self.node, self.world.machine(self.node).life);
        self.world.schedule(
            self.local_time(),
            Due::Inbound(node, Input::Unwritten { life, token, is_full }),
        );
    }

    /// `ends` is given if it has been drawn already.
    pub(super) fn begin_sync(&mut self, file: &Arc<dyn File>, token: u64, ends: Option<u64>) {
        let (node, world) = (self.node, &mut *self.world);
        let machine = &world.machines[node.index()];
        let (point, life) = (machine.mount.begin_sync(&**file), machine.life);
        world.recorder.digest.add(token ^ point.digest());
        world.recorder.note(|| {
            Effect::Disk(format!("begin to sync {}", machine.mount.drive().name_of(point)))
        });
        let ends = ends.unwrap_or_else(|| self.draw_end_of_sync()).max(self.local_time());
        self.world.schedule(ends, Due::SyncEnds { node, life, token, point });
    }

    fn draw_end_of_sync(&mut self) -> u64 {
        let (node, now, world) = (self.node, self.local_time(), &mut *self.world);
        let key = !world.key(Purpose::Sync, node.0.into());
        let machine = &mut world.machines[node.index()];
        let mut ends = now + world.sim_settings.sync.draw(machine.sync_draws.next(key, now));
        machine.disk_work.syncing_since = Some(Span::micros(now));
        let sync_slowdown = machine.mount.inspect().device_faults.limits.begin_sync(now);
        if let Some((longer, fault)) = sync_slowdown {
            ends += longer;
            world.took_effect(fault, || "a sync was slow".into());
        }
        ends
    }
}
