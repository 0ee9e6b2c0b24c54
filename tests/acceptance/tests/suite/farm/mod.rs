//! The farm. `postgres` tests one that is deployed in full; the others use SQLite.

mod access;
mod database;
mod faults;
mod hunts;
mod large;
mod postgres;
mod slow;

use crate::support::*;
use hunts::Hunts;

/// A farm from `reprise farm up`.
struct Farm<'a> {
    t: &'a Case,
    process: Process,
    /// What it printed once it was ready.
    said: Value,
}

impl<'a> Farm<'a> {
    fn up(t: &'a Case, workers: usize) -> Farm<'a> {
        let words = format!("farm up --workers={workers} --listen=127.0.0.1:7700 --state=farm");
        let process = t.start_reprise("", words);
        Farm { t, said: process.ready(), process }
    }

    /// Starts it again after it was killed. It must keep its address and token.
    fn restart(&mut self) {
        let again = Farm::up(self.t, self.said["worker_pids"].list().len());
        assert_eq!(
            [&again.said["url"], &again.said["token"]],
            [&self.said["url"], &self.said["token"]]
        );
        *self = again;
    }

    fn start_as(&self, token: &str, words: impl AsRef<str>) -> Process {
        let words = format!("{} --farm={}", words.as_ref(), self.said["url"]);
        self.t.start_reprise(&format!("REPRISE_TOKEN={token}"), words)
    }

    fn start(&self, words: impl AsRef<str>) -> Process {
        self.start_as(self.said["token"].text(), words)
    }

    #[track_caller]
    fn ask(&self, status: i32, words: impl AsRef<str>) -> Value {
        self.start(words).answer(status)
    }

    fn http(&self, path: &str, token: &str, body: Option<&[u8]>) -> Option<(u16, String)> {
        let answer = http(&format!("{}{path}", self.said["url"].text()), token, body);
        self.t.record(&format!("{path}: {answer:?}"));
        answer
    }

    fn status_of(&self, path: &str, token: &str) -> Option<u16> {
        Some(self.http(path, token, None)?.0)
    }

    fn count(&self, field: &str) -> u64 {
        self.ask(0, "farm status")[field].count()
    }

    /// Its processes that run `farm work`, or `farm serve`.
    fn parts(&self, command: &str) -> Vec<u32> {
        let line = |pid| fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap_or_default();
        let is_part = |&pid: &u32| line(pid).split('\0').skip(1).take(2).eq(["farm", command]);
        descendants(self.process.pid).into_iter().filter(is_part).collect()
    }

    /// A campaign's results as a colleague gets them, who then needs no farm.
    fn copy(&self, campaign: &Value, state: &str) -> Value {
        let listed = self.ask(0, format!("seeds {campaign} --state={state}-list"));
        self.ask(0, format!("report {campaign} --state={state}"));
        let copy = results(self.t, campaign.text(), state);
        assert_eq!(copy["failing"], listed["failing"]);
        copy
    }

    /// The hunt ends with the results of an undisturbed one, and the farm's own audit agrees.
    fn assert_ends_with(&self, hunt: &Process, wanted: &Value) {
        let answer = hunt.answer(1);
        assert_is_whole(&answer, wanted);
        assert_same(&self.copy(&answer["campaign"], "colleague"), wanted);
        self.ask(0, "farm audit");
    }
}

/// A campaign goes on if its hunt gives up during a fault, so a later copy would not show that.
#[track_caller]
fn assert_is_whole(answer: &Value, wanted: &Value) {
    for field in ["seeds_checked", "seeds_failed"] {
        assert_eq!(answer[field], wanted[field], "the hunt's own `{field}`");
    }
    assert_eq!(findings_of(answer), wanted["findings"], "the hunt's own findings");
}
