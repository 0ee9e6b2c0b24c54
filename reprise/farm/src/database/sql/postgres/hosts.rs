//! Watches each of a URL's hosts, so that a commit is acknowledged only if it can survive a failover.
//!
//! The primary's word is not enough. It goes on after another host has been promoted, and it counts any
//! receiver that `synchronous_standby_names` matches, even one that can never be promoted.

use super::TIMEOUT;
use super::servers::Servers;
use super::standing::{Probe, Standing};
use crate::database::Error;
use std::pin::pin;
use std::sync::{Arc, LazyLock};
use std::time::Duration;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

/// Run before a commit. It gives no row if there is nothing to lose.
pub(super) const HAS_WRITTEN: &str = "SELECT 1 WHERE txid_current_if_assigned() IS NOT NULL";
/// Run after a commit. If that is to be on a standby, this gives a place in the log at or after it.
pub(super) const PLACE: &str = "SELECT CAST(pg_current_wal_flush_lsn() - '0/0' AS BIGINT)
    WHERE current_setting('synchronous_standby_names') <> ''";

/// A host that takes longer to answer is not waited for, until it answers in time again.
const PATIENCE: Duration = Duration::from_secs(1);
/// A host is asked this often, and also after each commit if it takes connections.
const EVERY: Duration = Duration::from_millis(500);
const PAUSE_MAX: Duration = Duration::from_millis(200);

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    Builder::new_multi_thread().worker_threads(1).enable_all().build().expect("a thread can start")
});

/// One connection to each host, which all commits share. Dropping it closes them.
pub(super) struct Hosts {
    /// The number of the latest round of questions.
    round: watch::Sender<u64>,
    heard: watch::Sender<Heard>,
}

struct Heard {
    answers: Vec<Answer>,
    /// The latest on which any host has taken writes, unless that promotion was undone.
    timeline: u32,
    /// The host that was first seen on it.
    promoted: usize,
    /// The latest timeline on which this process has acknowledged a commit.
    acknowledged: u32,
}

#[derive(Clone)]
struct Answer {
    standing: Standing,
    round: u64,
    is_awaited: bool,
}

impl Hosts {
    pub fn watch(servers: &Arc<Servers>) -> Hosts {
        let none = Answer { standing: Standing::Unknown, round: 0, is_awaited: true };
        let heard = Heard {
            answers: vec![none; servers.count()],
            timeline: 0,
            promoted: 0,
            acknowledged: 0,
        };
        let hosts = Hosts { round: watch::Sender::new(0), heard: watch::Sender::new(heard) };
        for host in 0..servers.count() {
            let probe = Probe::new(Arc::clone(servers), host);
            RUNTIME.spawn(keep_asking(probe, host, hosts.round.subscribe(), hosts.heard.clone()));
        }
        hosts
    }

    /// The latest timeline on which any host has taken writes.
    pub fn timeline(&self) -> u32 {
        self.heard.borrow().timeline
    }

    /// Notes that a host has taken writes on this timeline.
    pub fn saw(&self, host: usize, timeline: u32) {
        self.heard.send_modify(|it| it.saw(host, timeline));
    }

    /// Refuses a primary on this timeline, if it has been replaced.
    pub fn check(&self, timeline: u32) -> Result<(), Error> {
        match self.timeline() > timeline {
            true => Err(Error::Unavailable("another host of the URL has been promoted".into())),
            false => Ok(()),
        }
    }

    /// Makes sure that no host had been promoted by now, and waits until a standby has the log up to
    /// `place`.
    pub async fn confirm(&self, timeline: u32, place: Option<i64>) -> Result<(), Error> {
        let wait = async {
            let mut pause = Duration::from_millis(1);
            loop {
                self.ask_all().await;
                self.check(timeline)?;
                if place.is_none_or(|place| self.heard.borrow().is_on_standby(timeline, place)) {
                    self.heard.send_modify(|it| it.acknowledged = it.acknowledged.max(timeline));
                    return Ok(());
                }
                sleep(pause).await;
                pause = PAUSE_MAX.min(2 * pause);
            }
        };
        timeout(TIMEOUT, wait).await.map_err(|_| {
            let mut why = String::from(
                "no standby is known to have a commit, which another receiver that \
                 synchronous_standby_names matches may have confirmed; start a standby",
            );
            for (host, answer) in self.heard.borrow().answers.iter().enumerate() {
                if let Standing::Failed(error) = &answer.standing {
                    why += &format!("; host {} of the URL could not be asked: {error}", host + 1);
                }
            }
            Error::Unavailable(why)
        })?
    }

    async fn ask_all(&self) {
        self.round.send_modify(|round| *round += 1);
        let round = *self.round.borrow();
        let have_answered =
            |heard: &Heard| heard.answers.iter().all(|it| it.round >= round || !it.is_awaited);
        self.heard.subscribe().wait_for(have_answered).await.expect("it has a sender");
    }
}

impl Heard {
    fn saw(&mut self, host: usize, timeline: u32) {
        if timeline > self.timeline {
            (self.promoted, self.timeline) = (host, timeline);
            self.answers[host].standing = Standing::Unknown;
        }
    }

    fn has_stepped_down(&self) -> bool {
        matches!(self.answers[self.promoted].standing, Standing::Standby { .. })
    }

    /// The primary and its timeline, if the promoted host follows that, and none that answers has a later one.
    /// A host that is away may have one, but so it may at any time.
    fn after_undone_promotion(&self) -> Option<(usize, u32)> {
        let (mut primary, mut latest) = (None, self.acknowledged);
        for (host, answer) in self.answers.iter().enumerate() {
            latest = latest.max(match &answer.standing {
                Standing::Unknown if host != self.promoted => continue,
                _ if !answer.is_awaited => return None,
                Standing::Standby { timeline, .. } => (*timeline)?,
                Standing::Primary(it) => {
                    primary = primary.max(Some((it.timeline, host)));
                    it.timeline
                }
                _ => return None,
            });
        }
        let (timeline, host) = primary?;
        (timeline == latest && self.has_stepped_down()).then_some((host, timeline))
    }

    fn take(&mut self, host: usize, answer: Answer) {
        if let Standing::Primary(primary) = &answer.standing {
            self.saw(host, primary.timeline);
        }
        self.answers[host] = answer;
        if let Some(primary) = self.after_undone_promotion() {
            (self.promoted, self.timeline) = primary;
        }
    }

    /// Places in the log mean nothing across timelines.
    fn is_on_standby(&self, timeline: u32, place: i64) -> bool {
        self.answers.iter().any(|answer| match &answer.standing {
            Standing::Standby { received, received_on, .. } => {
                *received_on == Some(timeline) && *received >= place
            }
            Standing::Primary(primary) => {
                primary.timeline == timeline && primary.replicated >= place
            }
            Standing::Unknown | Standing::Failed(_) => false,
        })
    }
}

async fn keep_asking(
    mut probe: Probe,
    host: usize,
    mut rounds: watch::Receiver<u64>,
    heard: watch::Sender<Heard>,
) {
    while rounds.has_changed().is_ok() {
        let round = *rounds.borrow_and_update();
        let with_timeline = heard.borrow().has_stepped_down();
        let mut asked = pin!(probe.ask(with_timeline));
        let (standing, is_in_time) = match timeout(PATIENCE, &mut asked).await {
            Ok(standing) => (standing, true),
            Err(_) => {
                heard.send_modify(|it| it.answers[host].is_awaited = false);
                (asked.await, false)
            }
        };
        let is_connected = matches!(standing, Standing::Standby { .. } | Standing::Primary(_));
        let is_awaited = is_connected && is_in_time;
        heard.send_modify(|it| it.take(host, Answer { standing, round, is_awaited }));
        match is_connected {
            true => drop(timeout(EVERY, rounds.changed()).await),
            false => sleep(EVERY).await,
        }
    }
}
