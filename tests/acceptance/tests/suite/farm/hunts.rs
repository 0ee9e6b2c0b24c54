//! A finite hunt that faults are to strike. It may end first, so it is then made again.

use super::*;

pub struct Hunts {
    words: String,
    /// Each with its state directory.
    pub all: Vec<(Process, String)>,
}

impl Hunts {
    pub fn start(farm: &Farm, words: &str) -> Hunts {
        let mut hunts = Hunts { words: words.into(), all: Vec::new() };
        hunts.start_another(farm);
        hunts
    }

    pub fn start_another(&mut self, farm: &Farm) {
        let state = format!("user{}", self.all.len());
        self.all.push((farm.start(format!("hunt {} --state={state}", self.words)), state));
    }

    pub fn is_running(&self) -> bool {
        self.all.iter().any(|(hunt, _)| hunt.is_running())
    }

    /// Says whether one is running, and otherwise starts another.
    pub fn keep_going(&mut self, farm: &Farm) -> bool {
        let is_running = self.is_running();
        if !is_running {
            self.all.iter().for_each(|(hunt, _)| _ = hunt.answer(1));
            self.start_another(farm);
        }
        is_running
    }

    /// Returns once the farm has new results, and while a hunt is running.
    pub fn await_progress(&mut self, farm: &Farm) {
        let mut before = farm.count("seeds_checked");
        wait_until("results", TIMEOUT, || {
            let checked = farm.count("seeds_checked");
            if !self.keep_going(farm) {
                before = checked;
            }
            checked > before
        });
    }

    pub fn assert_each_ends_with(&self, farm: &Farm, wanted: &Value) {
        self.all.iter().for_each(|(hunt, _)| farm.assert_ends_with(hunt, wanted));
    }
}
