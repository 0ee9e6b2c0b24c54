//! Batches workers' exchanges, so that one transaction serves all who are waiting (group commit).
//!
//! Exchanges are also parsed here. Under heavy load that leaves the threads that answer users nearly
//! idle.

use crate::api::{Exchange, ExchangeReply};
use crate::coordinator::api_error::ApiError;
use crate::coordinator::app::in_time;
use crate::coordinator::body::Message;
use crate::database::{Corpora, Database, Error};
use crate::side_by_side::side_by_side;
use axum::http::StatusCode;
use std::convert::Infallible;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};
use tokio::sync::oneshot;

/// The pause between transactions lets exchanges accumulate, and lets other writers have the lock.
/// A transaction costs about the same however many it serves, so a busy coordinator pauses longer.
const PAUSE_MIN: Duration = Duration::from_millis(20);
const PAUSE_MAX: Duration = Duration::from_millis(200);
const PAUSE_PER_EXCHANGE: Duration = Duration::from_millis(4);
/// All coordinators share the lock, so on a large farm each must pause even if it serves few
/// workers. It makes about this many transactions in each of the workers' polling intervals, which
/// grow with the farm.
const BATCHES_PER_POLL: u32 = 5;
const EXCHANGES_MAX: usize = 4096;
/// A batch takes no more exchanges once it has this much. Parsed, they take ten times the memory.
const BYTES_MAX: usize = 4 << 20;
/// A large batch is parsed on several threads.
const READERS_MAX: usize = 4;
const EXCHANGES_A_READER: usize = 64;

pub(crate) struct Batcher(Sender<Waiting>);

struct Waiting {
    message: Message,
    answer: oneshot::Sender<Result<ExchangeReply, ApiError>>,
}

impl Batcher {
    /// The thread ends when this is dropped.
    pub fn start(db: Database, corpora: Arc<Corpora>) -> Batcher {
        let (sender, queue) = channel();
        std::thread::spawn(move || serve_batches(&db, &corpora, &queue));
        Batcher(sender)
    }

    /// The answer comes only once the transaction has committed.
    pub async fn exchange(&self, message: Message) -> Result<ExchangeReply, ApiError> {
        let (answer, answered) = oneshot::channel();
        self.0.send(Waiting { message, answer }).expect("the thread lives");
        in_time(async { answered.await.expect("everyone is answered") }).await
    }
}

fn serve_batches(db: &Database, corpora: &Corpora, queue: &Receiver<Waiting>) {
    while let Ok(first) = queue.recv() {
        // Whoever has stopped waiting will ask again.
        let all = [first].into_iter().chain(queue.try_iter()).filter(|it| !it.answer.is_closed());
        let (all, is_full) = take_batch(all, |it| it.message.bytes.len());
        let all = read_all(all);
        let (start, pause_between) = (Instant::now(), PAUSE_PER_EXCHANGE * all.len() as u32);
        let pause_between =
            pause_between.max(serve(db, corpora, all) / BATCHES_PER_POLL).min(PAUSE_MAX);
        let pause = pause_between.saturating_sub(start.elapsed()).max(PAUSE_MIN);
        std::thread::sleep(if is_full { PAUSE_MIN } else { pause });
    }
}

/// Also says whether the batch is full.
fn take_batch<T>(queue: impl Iterator<Item = T>, size: impl Fn(&T) -> usize) -> (Vec<T>, bool) {
    let (mut batch, mut bytes) = (Vec::new(), 0);
    for waiting in queue {
        bytes += size(&waiting);
        batch.push(waiting);
        if bytes >= BYTES_MAX || batch.len() == EXCHANGES_MAX {
            return (batch, true);
        }
    }
    (batch, false)
}

fn read_all(mut all: Vec<Waiting>) -> Vec<(Waiting, Exchange)> {
    let each = all.len().div_ceil(READERS_MAX).max(EXCHANGES_A_READER);
    let shares = std::iter::from_fn(|| {
        (!all.is_empty()).then(|| Vec::from_iter(all.drain(..each.min(all.len()))))
    });
    let read =
        |share: Vec<_>| Ok::<_, Infallible>(Vec::from_iter(share.into_iter().filter_map(read)));
    let Ok(shares) = side_by_side(shares, read);
    shares.into_iter().flatten().collect()
}

/// Answers at once if it is malformed.
fn read(waiting: Waiting) -> Option<(Waiting, Exchange)> {
    let check = |it: Exchange| it.check().map(|()| it).map_err(ApiError::malformed);
    let parsed = catch_unwind(AssertUnwindSafe(|| waiting.message.parse().and_then(check)));
    match parsed.unwrap_or_else(|_| Err(ApiError::malformed("it could not be read"))) {
        Ok(exchange) => Some((waiting, exchange)),
        Err(api_error) => {
            let _ = waiting.answer.send(Err(api_error));
            None
        }
    }
}

/// Gives the pause that the workers were asked to make.
fn serve(db: &Database, corpora: &Corpora, mut all: Vec<(Waiting, Exchange)>) -> Duration {
    let exchanges: Vec<_> = all.iter().map(|(_, exchange)| exchange).collect();
    let reply = catch_unwind(AssertUnwindSafe(|| db.exchange(&exchanges)));
    let broken = |_| Err(Error::Inconsistent("an exchange broke a rule".into()));
    let answers: Vec<_> = match reply.unwrap_or_else(broken) {
        Ok(reply) => reply.into_iter().map(Ok).collect(),
        // One exchange that cannot be recorded must not take the rest with it, time after time.
        Err(Error::Inconsistent(_)) if all.len() > 1 => {
            let half = all.split_off(all.len() / 2);
            return serve(db, corpora, all).max(serve(db, corpora, half));
        }
        // Its worker sets aside the piece that is to blame, and goes on with the others.
        Err(error @ Error::Inconsistent(_)) if all.iter().any(|it| !it.1.pieces.is_empty()) => {
            tracing::error!(%error, worker = all[0].1.name, "an exchange cannot be recorded");
            vec![Err(ApiError(StatusCode::UNPROCESSABLE_ENTITY, error.to_string()))]
        }
        Err(error) => all.iter().map(|_| Err(error.clone().into())).collect(),
    };
    let pause = answers.iter().flatten().map(|reply| reply.again_in).max();
    for ((waiting, exchange), mut answer) in all.into_iter().zip(answers) {
        // The exchange has committed, and a corpus is not worth withholding the answer for.
        let _ = catch_unwind(AssertUnwindSafe(|| {
            let Ok(reply) = &mut answer else { return };
            let news =
                exchange.corpora.iter().filter_map(|(name, &after)| corpora.news(name, after));
            reply.news = news.collect();
            exchange.pieces.into_iter().filter_map(|it| it.corpus).for_each(|it| corpora.take(it));
        }));
        let _ = waiting.answer.send(answer);
    }
    pause.unwrap_or_default()
}

#[test]
fn a_batch_is_bounded_in_bytes_and_leaves_the_rest_in_the_queue() {
    let mut queue = [8, 1, 1, 1, 1, 3].into_iter();
    let batches = [(); 3].map(|()| take_batch(&mut queue, |mib| mib << 20));
    assert_eq!(batches, [(vec![8], true), (vec![1; 4], true), (vec![3], false)]);
}
