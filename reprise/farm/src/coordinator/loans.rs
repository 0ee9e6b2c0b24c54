//! Passes orders from the borrower of each loan to its helpers, and runs back.
//!
//! This is the one thing that a coordinator has and the database has not. If it is lost, so is only
//! some time. Orders and runs stay text here, since builds wrote them.

use crate::api::{
    LOAN_BEAT, LeaseId, LoanReply, LoanRequest, LoanTerms, Numbered, ORDER_BYTES_MAX, Role,
    TokenInfo,
};
use crate::database::{Database, Error};
use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use tokio::sync::Notify;
use tokio::time::timeout;

/// A borrower, a helper or an order of which nothing is heard for this long is given up.
const SILENCE_MAX: Duration = Duration::from_secs(3);
/// The same for a loan, which may be opened some time before its job has started.
const LIFE: Duration = Duration::from_secs(10);
/// How often a loan that is short of helpers has its jobs made up again.
const REQUEUE_EVERY: Duration = Duration::from_secs(1);
const LOANS_OF_A_USER_MAX: usize = 16;
/// Of one loan's orders and runs.
const HELD_BYTES_MAX: usize = 8 << 20;

/// The open loans, by their keys.
#[derive(Default)]
pub(crate) struct Loans(Mutex<HashMap<String, Arc<Relay>>>);

/// One loan.
pub(crate) struct Relay {
    /// The name of the token that opened it.
    pub opener: String,
    token: u32,
    terms: LoanTerms,
    state: Mutex<State>,
    ordered: Notify,
}

struct State {
    heard: Instant,
    is_closed: bool,
    wanted: u32,
    /// How many jobs it was last given, and when.
    queued: Option<(u32, Instant)>,
    /// When each was last heard.
    helpers: HashMap<LeaseId, Instant>,
    orders: BTreeMap<u64, Slot>,
}

struct Slot {
    stage: Stage,
    asked: Instant,
    ended: Arc<Notify>,
}

enum Stage {
    Waiting(String),
    Taken(LeaseId),
    Ended(Option<String>),
}

impl Loans {
    fn all(&self) -> MutexGuard<'_, HashMap<String, Arc<Relay>>> {
        self.0.lock().expect("nothing panics over it")
    }

    pub fn open(&self, opener: &TokenInfo, terms: LoanTerms) -> Result<(), Error> {
        if !(16..=128).contains(&terms.key.0.len()) {
            return Err(Error::Invalid("a loan's key must have 16 to 128 characters".into()));
        }
        if terms.campaign.is_some() != (opener.role == Role::Worker) {
            return Err(Error::Forbidden(
                "a worker, and only a worker, borrows for a campaign".into(),
            ));
        }
        let (mut all, token, opener) = (self.all(), opener.id, opener.name.clone());
        let own = all.values().filter(|it| it.terms.campaign.is_none() && it.opener == opener);
        if terms.campaign.is_none() && own.count() >= LOANS_OF_A_USER_MAX {
            return Err(Error::Invalid(format!("{opener} has {LOANS_OF_A_USER_MAX} loans open")));
        }
        let (is_closed, wanted, queued, helpers, orders) = Default::default();
        let state = State { heard: Instant::now(), is_closed, wanted, queued, helpers, orders };
        let relay =
            Relay { opener, token, terms, state: Mutex::new(state), ordered: Notify::new() };
        all.entry(relay.terms.key.0.clone()).or_insert_with(|| Arc::new(relay));
        Ok(())
    }

    pub fn find(&self, key: &str) -> Option<Arc<Relay>> {
        self.all().get(key).cloned().filter(|it| !it.state().is_closed)
    }

    /// Closes the loans whose openers' tokens have been revoked.
    pub fn close_revoked(&self, db: &Database) -> Result<(), Error> {
        let relays = Vec::from_iter(self.all().values().cloned());
        if !relays.is_empty() {
            for token in db.tokens()?.iter().filter(|it| it.revoked) {
                relays.iter().filter(|it| it.token == token.id).for_each(|it| it.close());
            }
        }
        Ok(())
    }

    /// Gives each loan a job for each core that it wants, and forgets the loans that have ended.
    pub fn step(&self, db: &Database) -> Result<(), Error> {
        let (relays, mut result) = (Vec::from_iter(self.all().values().cloned()), Ok(()));
        for relay in relays {
            if let Some(jobs) = relay.jobs_due() {
                match db.lend(&relay.opener, &relay.terms, jobs) {
                    // Its build is not here, and its borrower does without.
                    Ok(()) | Err(Error::Unknown(_)) => {}
                    Err(error) => result = Err(error),
                }
            } else if relay.state().is_closed {
                self.all().remove(&relay.terms.key.0);
            }
        }
        result
    }
}

impl Relay {
    fn state(&self) -> MutexGuard<'_, State> {
        let mut state = self.state.lock().expect("nothing panics over it");
        state.helpers.retain(|_, heard| heard.elapsed() < SILENCE_MAX);
        state.orders.retain(|_, slot| slot.asked.elapsed() < SILENCE_MAX);
        state.is_closed |= state.heard.elapsed() > LIFE;
        state
    }

    fn close(&self) {
        self.state().is_closed = true;
        self.ordered.notify_waiters();
    }

    /// How many jobs it should have, if that needs seeing to.
    fn jobs_due(&self) -> Option<u32> {
        let mut state = self.state();
        let is_gone = state.is_closed || state.heard.elapsed() > SILENCE_MAX;
        let wanted = if is_gone { 0 } else { state.wanted };
        let is_due = state.queued.map_or(wanted > 0, |(jobs, at)| {
            jobs != wanted
                || (state.helpers.len() < wanted as usize && at.elapsed() > REQUEUE_EVERY)
        });
        is_due.then(|| state.queued.insert((wanted, Instant::now())).0)
    }

    pub async fn serve(&self, request: LoanRequest) -> LoanReply {
        match request {
            LoanRequest::Want(cores) => {
                let mut state = self.state();
                (state.heard, state.wanted) = (Instant::now(), cores.min(LoanTerms::CORES_MAX));
                return LoanReply::Cores(state.helpers.len() as u32);
            }
            LoanRequest::Order(order) => return self.order(order).await,
            LoanRequest::Close => self.close(),
            LoanRequest::Next(helper, run) => {
                self.state().end_order(helper, run);
                return timeout(LOAN_BEAT, self.next(helper)).await.unwrap_or(LoanReply::Later);
            }
            LoanRequest::Leave(helper, run) => {
                let mut state = self.state();
                state.end_order(helper, run);
                state.helpers.remove(&helper);
            }
            LoanRequest::Alive(helper) => {
                self.state().helpers.entry(helper).and_modify(|heard| *heard = Instant::now());
            }
        }
        LoanReply::Later
    }

    async fn order(&self, (number, text): Numbered) -> LoanReply {
        let Some(ended) = self.state().add_order(number, text) else { return LoanReply::NotRun };
        self.ordered.notify_one();
        let _ = timeout(LOAN_BEAT, ended.notified()).await;
        let mut state = self.state();
        let is_under_way = match state.orders.get(&number).map(|slot| &slot.stage) {
            Some(Stage::Waiting(_)) => !state.helpers.is_empty(),
            Some(Stage::Taken(helper)) => state.helpers.contains_key(helper),
            Some(Stage::Ended(_)) | None => false,
        };
        if is_under_way {
            return LoanReply::Later;
        }
        match state.orders.remove(&number).map(|slot| slot.stage) {
            Some(Stage::Ended(Some(run))) => LoanReply::Run(run),
            _ => LoanReply::NotRun,
        }
    }

    async fn next(&self, helper: LeaseId) -> LoanReply {
        loop {
            // It waits from before it looks, so that no order comes between.
            let mut ordered = std::pin::pin!(self.ordered.notified());
            ordered.as_mut().enable();
            if let Some(reply) = self.state().take_order(helper) {
                return reply;
            }
            ordered.await;
        }
    }
}

impl State {
    /// Gives what tells of its end, unless there is no room for it.
    fn add_order(&mut self, number: u64, text: String) -> Option<Arc<Notify>> {
        let has_room =
            self.has_room_for(&text) && self.orders.len() < 2 * LoanTerms::CORES_MAX as usize;
        if has_room && !self.orders.contains_key(&number) {
            let (stage, ended) = (Stage::Waiting(text), Arc::default());
            self.orders.insert(number, Slot { stage, asked: Instant::now(), ended });
        }
        let slot = self.orders.get_mut(&number)?;
        slot.asked = Instant::now();
        Some(Arc::clone(&slot.ended))
    }

    fn has_room_for(&self, text: &str) -> bool {
        let held = self.orders.values().map(|slot| match &slot.stage {
            Stage::Waiting(text) | Stage::Ended(Some(text)) => text.len(),
            _ => 0,
        });
        text.len() <= ORDER_BYTES_MAX && held.sum::<usize>() + text.len() <= HELD_BYTES_MAX
    }

    fn take_order(&mut self, helper: LeaseId) -> Option<LoanReply> {
        let has_room = self.helpers.len() < 2 * LoanTerms::CORES_MAX as usize;
        if self.is_closed {
            return Some(LoanReply::NotRun);
        } else if !(has_room || self.helpers.contains_key(&helper)) {
            return Some(LoanReply::Later);
        }
        self.helpers.insert(helper, Instant::now());
        self.orders.iter_mut().find_map(|(&number, slot)| {
            let Stage::Waiting(text) = &mut slot.stage else { return None };
            let order = LoanReply::Order((number, std::mem::take(text)));
            slot.stage = Stage::Taken(helper);
            Some(order)
        })
    }

    /// A helper has one order at a time. It does not answer one that never reached it.
    fn end_order(&mut self, helper: LeaseId, run: Option<Numbered>) {
        let mut run = run.filter(|(_, text)| self.has_room_for(text));
        for (number, slot) in &mut self.orders {
            if matches!(slot.stage, Stage::Taken(taker) if taker == helper) {
                slot.stage = Stage::Ended(run.take_if(|it| it.0 == *number).map(|it| it.1));
                slot.ended.notify_one();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::Key;
    use LoanRequest::{Next, Order};
    use reprise_driver::runner::BuildId;

    const HELPER: LeaseId = LeaseId(1);

    /// A loan whose one helper has taken order 7.
    fn with_an_order_taken() -> impl Fn(LoanRequest) -> LoanReply {
        let (loans, key) = (Loans::default(), Key::random());
        let user =
            TokenInfo { id: 1, name: "ann".into(), role: Role::User, created: 0, revoked: false };
        let terms = LoanTerms {
            key: key.clone(),
            build: BuildId::of(&[]),
            other_build: None,
            campaign: None,
        };
        let of_a_colleague = LoanTerms { campaign: Some(crate::api::FarmId(1)), ..terms.clone() };
        assert!(loans.open(&user, of_a_colleague).is_err());
        loans.open(&user, terms).unwrap();
        let relay = loans.find(&key.0).unwrap();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let serve = move |request| runtime.block_on(relay.serve(request));
        assert_eq!(serve(Next(HELPER, None)), LoanReply::Later);
        assert_eq!(serve(order()), LoanReply::Later);
        assert_eq!(serve(Next(HELPER, None)), LoanReply::Order((7, "plan".into())));
        serve
    }

    fn order() -> LoanRequest {
        Order((7, "plan".into()))
    }

    #[test]
    fn an_order_gets_only_its_own_run() {
        for (answer, reply) in [
            (Some((7, "run".into())), LoanReply::Run("run".into())),
            // The order was lost on its way, and the helper repeats its last answer.
            (Some((6, "run".into())), LoanReply::NotRun),
            (None, LoanReply::NotRun),
        ] {
            let serve = with_an_order_taken();
            serve(LoanRequest::Leave(LeaseId(2), Some((7, "another's".into()))));
            serve(LoanRequest::Leave(HELPER, answer));
            assert_eq!(serve(order()), reply);
        }
    }

    #[test]
    fn an_order_comes_back_once_its_helper_is_silent() {
        let serve = with_an_order_taken();
        let mut replies = std::iter::repeat_with(|| serve(order())).take(20);
        assert_eq!(replies.find(|it| *it != LoanReply::Later), Some(LoanReply::NotRun));
    }
}
