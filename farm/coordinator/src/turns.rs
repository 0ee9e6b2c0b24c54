//! Gathers workers' exchanges, so that one transaction serves all who are waiting.

use crate::app::in_time;
use crate::refusal::Refusal;
use reprise_farm_api::{Exchange, Orders};
use reprise_farm_record::{Error, Record};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};
use tokio::sync::{OwnedSemaphorePermit, oneshot};

/// The rest between turns lets exchanges gather, and other writers have the lock. A turn's cost
/// is mostly for each campaign, so a busy coordinator rests longer, and takes fewer.
const REST_MIN: Duration = Duration::from_millis(20);
const REST_MAX: Duration = Duration::from_millis(200);
const REST_FOR_EACH: Duration = Duration::from_millis(4);
const EXCHANGES_MAX: usize = 1024;

pub(crate) struct Turns(Sender<Waiting>);

struct Waiting {
    token: u32,
    exchange: Exchange,
    answer: oneshot::Sender<Result<Orders, Error>>,
    _room: OwnedSemaphorePermit,
}

impl Turns {
    /// The thread ends when this is dropped.
    pub fn start(record: Record) -> Turns {
        let (sender, queue) = channel();
        std::thread::spawn(move || take_turns(&record, &queue));
        Turns(sender)
    }

    /// The answer comes only once the transaction has committed.
    pub async fn exchange(
        &self,
        token: u32,
        exchange: Exchange,
        room: OwnedSemaphorePermit,
    ) -> Result<Orders, Refusal> {
        let (answer, answered) = oneshot::channel();
        self.0.send(Waiting { token, exchange, answer, _room: room }).expect("the thread lives");
        in_time(async { Ok(answered.await.expect("everyone is answered")?) }).await
    }
}

fn take_turns(record: &Record, queue: &Receiver<Waiting>) {
    while let Ok(first) = queue.recv() {
        // Whoever has stopped waiting will ask again.
        let all = [first].into_iter().chain(queue.try_iter()).filter(|it| !it.answer.is_closed());
        let all: Vec<_> = all.take(EXCHANGES_MAX).collect();
        let (start, rest) = (Instant::now(), (REST_FOR_EACH * all.len() as u32).min(REST_MAX));
        serve(record, all);
        std::thread::sleep(rest.saturating_sub(start.elapsed()).max(REST_MIN));
    }
}

fn serve(record: &Record, mut waiting: Vec<Waiting>) {
    let exchanges: Vec<_> = waiting.iter().map(|it| (it.token, &it.exchange)).collect();
    let orders = catch_unwind(AssertUnwindSafe(|| record.exchange(&exchanges)));
    match orders.unwrap_or_else(|_| Err(Error::Inconsistent("an exchange broke a rule".into()))) {
        Ok(orders) => {
            for (waiting, orders) in waiting.into_iter().zip(orders) {
                let _ = waiting.answer.send(Ok(orders));
            }
        }
        // One exchange that cannot be recorded must not take the rest with it, time after time.
        Err(Error::Inconsistent(_)) if waiting.len() > 1 => {
            let half = waiting.split_off(waiting.len() / 2);
            serve(record, waiting);
            serve(record, half);
        }
        Err(error) => waiting.into_iter().for_each(|it| drop(it.answer.send(Err(error.clone())))),
    }
}
