//! What the webhook is told. An announcement is written in the transaction that makes its news, and is
//! deleted only once the webhook has taken it. So it may come twice, but is not lost.

use super::Tracker;
use crate::api::TrackedFinding;
use crate::database::sql::{Json, values};
use crate::database::{Database, Error};
use serde::Serialize;
use serde_json::json;

/// A coordinator has an announcement to itself for this long, in seconds. Each failed attempt doubles
/// that, up to a limit.
const FIRST_RETRY: i64 = 10;
const RETRY_MAX: i64 = 600;

/// What has happened to a finding.
#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Event {
    Found,
    Bisected,
    Assigned,
    Unmuted,
    Fixed,
}

/// A message for the webhook.
#[derive(Debug)]
pub struct Announcement {
    /// Later ones are greater.
    pub id: u64,
    /// JSON.
    pub body: String,
}

impl Tracker<'_> {
    pub(super) fn announce(&mut self, event: Event, finding: &TrackedFinding) -> Result<(), Error> {
        if self.announces {
            // It follows the clock, so that a restored database uses none again. JavaScript can hold it.
            let by_clock = self.now * 1_000_000 + fastrand::i64(0..500_000);
            let next = "UPDATE tracker SET announced = 1 + CASE WHEN announced < $1 THEN $1 ELSE announced END
                        RETURNING announced";
            let id: u64 = self.sql.one(next, values![by_clock])?;
            let text = text(event, finding);
            let body = json!({ "id": id, "at": self.now, "event": event, "text": text, "finding": finding });
            self.sql
                .change("INSERT INTO announcements VALUES ($1, 0, 0, $2)", values![id, Json(body)]);
        }
        Ok(())
    }
}

/// One line for a chat room. Those take `<` to begin a mention or a link, and a build chose these words.
fn text(event: Event, finding: &TrackedFinding) -> String {
    let TrackedFinding { summary, system, branch, owner, .. } = finding;
    let verb = match event {
        Event::Found => "has been found",
        Event::Bisected => "has been bisected",
        Event::Assigned => "has another owner",
        Event::Unmuted => "is still open, and no longer muted",
        Event::Fixed => "is fixed",
    };
    let what: String =
        format!("{}: {}", summary.property, summary.symptom).chars().take(200).collect();
    let mut clauses = vec![format!("{} {verb} on {branch} of {system} ({what})", summary.id)];
    clauses.extend(finding.story());
    clauses.extend((!owner.is_empty()).then(|| format!("owned by {owner}")));
    let text = clauses.join("; ").replace(char::is_control, " ");
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;")
}

impl Database {
    /// From now on announcements are kept until they are delivered.
    pub fn expect_webhook(&self) -> Result<(), Error> {
        self.tracking(|tracker| {
            tracker.sql.change("UPDATE tracker SET announces = 1", values![]);
            Ok(())
        })
    }

    /// The announcement that has been due for longest. It is due again later, unless it is delivered.
    pub fn take_announcement(&self) -> Result<Option<Announcement>, Error> {
        let due =
            "SELECT id, attempts, body FROM announcements WHERE due <= $1 ORDER BY due, id LIMIT 1";
        let any = self.pool.read(|sql| {
            let now = crate::database::read::farm(sql)?.1;
            sql.maybe::<(u64, u32, String)>(due, values![now])
        })?;
        let take = |Tracker { sql, now, .. }: &mut Tracker<'_>| {
            let Some((id, attempts, body)) =
                sql.maybe::<(u64, u32, _)>(due, values![*now * 1000])?
            else {
                return Ok(None);
            };
            let again = *now + (FIRST_RETRY << attempts.min(16)).min(RETRY_MAX);
            let update = "UPDATE announcements SET due = $2, attempts = attempts + 1 WHERE id = $1";
            sql.change(update, values![id, again * 1000]);
            Ok(Some(Announcement { id, body }))
        };
        any.map_or(Ok(None), |_| self.tracking(take))
    }

    /// Forgets an announcement that the webhook has taken.
    pub fn note_delivered(&self, id: u64) -> Result<(), Error> {
        self.tracking(|tracker| {
            tracker.sql.change("DELETE FROM announcements WHERE id = $1", values![id]);
            Ok(())
        })
    }
}
