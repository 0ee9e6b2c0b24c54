//! Runs a party as async tasks: one that receives, one that ticks, and one for each sync.

use crate::{Actions, Message, Packet, Party};
use std::cell::RefCell;
use std::rc::Rc;

/// One party's socket and clock under an async simulator.
#[expect(async_fn_in_trait, reason = "no task leaves its thread")]
pub trait Runtime: 'static {
    fn spawn(task: impl Future<Output = ()> + 'static);
    async fn sleep(micros: u64);
    fn now(&self) -> u64;
    async fn send(&self, to: usize, bytes: &[u8]);
    async fn receive(&self, bytes: &mut [u8]);
}

struct Process<R> {
    runtime: R,
    party: RefCell<Party>,
}

/// What one call of a party has asked for.
#[derive(Default)]
struct Outbox {
    packets: Vec<(usize, Packet)>,
    sync: Option<(u64, Message)>,
}

impl Actions for Outbox {
    fn send(&mut self, to: usize, packet: Packet) {
        self.packets.push((to, packet));
    }

    fn sync(&mut self, delay: u64, write: Message) {
        self.sync = Some((delay, write));
    }
}

/// Starts the party with this number.
pub fn start<R: Runtime>(id: usize, runtime: R) {
    let process = Rc::new(Process { runtime, party: RefCell::new(Party::new(id)) });
    R::spawn(process.clone().tick());
    R::spawn(process.serve());
}

impl<R: Runtime> Process<R> {
    async fn tick(self: Rc<Self>) {
        let (mut outbox, next_tick) = (Outbox::default(), || self.party.borrow_mut().next_tick());
        while let Some(at) = next_tick() {
            R::sleep(at.saturating_sub(self.runtime.now())).await;
            self.party.borrow_mut().tick(&mut outbox);
            self.flush(&mut outbox).await;
        }
    }

    async fn serve(self: Rc<Self>) {
        let (mut outbox, mut packet) = (Outbox::default(), Packet::default());
        loop {
            self.runtime.receive(packet.as_flattened_mut()).await;
            self.party.borrow_mut().receive(&packet, &mut outbox);
            if let Some((delay, write)) = outbox.sync.take() {
                R::spawn(self.clone().sync(delay, write));
            }
            self.flush(&mut outbox).await;
        }
    }

    async fn sync(self: Rc<Self>, delay: u64, write: Message) {
        R::sleep(delay).await;
        let mut outbox = Outbox::default();
        self.party.borrow_mut().synced(write, &mut outbox);
        self.flush(&mut outbox).await;
    }

    async fn flush(&self, outbox: &mut Outbox) {
        for (to, packet) in outbox.packets.drain(..) {
            self.runtime.send(to, packet.as_flattened()).await;
        }
    }
}
