//! Background tasks. Every coordinator runs them all, and the database sees that no work is done
//! twice.

use crate::coordinator::app::App;
use crate::coordinator::webhook::Webhook;
use crate::database::{Error, Grouper};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::time::{Duration, Instant};

/// A thread for each task, so that a slow one holds up no other. They end when this is dropped.
pub(crate) struct Maintenance(#[expect(dead_code, reason = "held to be dropped")] Vec<Sender<()>>);

impl Maintenance {
    pub fn start(app: &Arc<App>, webhook: Option<Webhook>) -> Maintenance {
        let (db, app) = (app.db.clone(), Arc::clone(app));
        let (corpora, news) = (Arc::clone(&app.corpora), Arc::clone(&app.corpora));
        let (loans, lender) = (Arc::clone(&app.loans), db.clone());
        let (open_loans, tokens) = (Arc::clone(&app.loans), db.clone());
        let [follower, announcer, keeper, rechecker] = [(); 4].map(|()| db.clone());
        let announce = move || webhook.iter().try_for_each(|it| it.deliver(&announcer));
        let revoke =
            move || open_loans.close_revoked(&tokens).and(tokens.end_revoked_users_hunts());
        let mut grouper = Grouper::new(db.clone());
        let sweep = move || {
            let (began, swept) = (Instant::now(), app.db.sweep());
            app.last_sweep.send_modify(|last| *last = (began, swept.clone()));
            swept?;
            *app.swept.lock().expect("nothing panics over it") = Instant::now();
            Ok(())
        };
        let trim = || {
            super::allocator::trim();
            Ok(())
        };
        Maintenance(vec![
            repeat("lend", Duration::from_millis(50), move || loans.step(&lender)),
            repeat("revoke", Duration::from_secs(1), revoke),
            repeat("follow", Duration::from_secs(1), move || follower.follow_branches()),
            repeat("announce", Duration::from_secs(1), announce),
            repeat("sweep", Duration::from_secs(1), sweep),
            repeat("group", Duration::from_millis(300), move || grouper.step()),
            repeat("recheck", Duration::from_millis(500), move || rechecker.queue_rechecks()),
            repeat("news", Duration::from_millis(200), move || news.spread()),
            repeat("corpus", Duration::from_millis(300), move || corpora.step()),
            repeat("chunks", Duration::from_secs(1), move || keeper.tend_chunks()),
            repeat("tidy", Duration::from_secs(3), move || db.tidy()),
            repeat("trim", Duration::from_secs(1), trim),
        ])
    }
}

fn repeat(
    task: &'static str,
    pause: Duration,
    mut work: impl FnMut() -> Result<(), Error> + Send + 'static,
) -> Sender<()> {
    let (alive, stop) = channel();
    std::thread::spawn(move || {
        let mut trouble = None;
        while stop.recv_timeout(pause) == Err(RecvTimeoutError::Timeout) {
            let error = match catch_unwind(AssertUnwindSafe(&mut work)) {
                Ok(result) => result.err().map(|error| error.to_string()),
                Err(_) => Some("it panicked".into()),
            };
            // Only changes are logged, or an outage would fill the log.
            match &error {
                _ if error == trouble => {}
                Some(error) => tracing::warn!(task, error, "maintenance task failed"),
                None => tracing::info!(task, "maintenance task works again"),
            }
            trouble = error;
        }
    });
    alive
}
