//! Guided search on a system with no probes, no roles and no descriptions.

use crate::lab::{Lab, Toy, ms};
use crate::say;
use reprise::{Answer, Attempt, ClientEvent, Clients, Inspector, Observation, Profile, Search};
use reprise_host::{Event, Host, Node, NodeId, TimerId, margin};
use reprise_plan::{
    Action, Burst, Fault, GuidedRun, Lesson, News, Pick, Plan, SearchStep, Seed, Target, Violation,
};

/// A profile that names an unknown specialist is told the known ones.
fn specialists() -> Vec<String> {
    let error = Profile::parse::<Lab<SyncsTooEarly>>("guided.shares.luck = 5").unwrap_err();
    assert_eq!(error.field, "guided.shares.luck");
    error.problem.split_once("one of: ").unwrap().1.split(", ").map(String::from).collect()
}

/// At its fifth tick it replaces a file, and syncs the new name before the contents. So only a
/// power loss between those two syncs can leave the file empty.
struct SyncsTooEarly {
    me: NodeId,
    ticks: u64,
}

/// Emitted by a process that finds its file empty.
struct Empty;

impl Toy for SyncsTooEarly {
    fn boot(me: NodeId, host: &mut dyn Host) -> Option<SyncsTooEarly> {
        if host.disk().open("state").is_ok_and(|file| file.size() == Ok(0)) {
            host.emit(&Empty);
        }
        host.set_timer(TimerId(0), ms(200));
        Some(SyncsTooEarly { me, ticks: 0 })
    }

    fn drive(clients: &mut dyn Clients, event: ClientEvent<'_>) {
        if let ClientEvent::Arrival(_) = event {
            let (node, sent_at) = (NodeId(0), clients.now());
            clients.answered(Answer { node, sent_at, is_write: true, directed: None });
        }
    }

    fn observe(_: &dyn Inspector, seen: Observation<'_>) -> Result<(), Violation> {
        match seen {
            Observation::Emitted { .. } => Err(Violation::new("unbroken", "empty file", "")),
            _ => Ok(()),
        }
    }
}

impl Node for SyncsTooEarly {
    fn handle(&mut self, host: &mut dyn Host, event: Event<'_>) {
        let Event::Timer(timer) = event else { return };
        self.ticks += 1;
        host.set_timer(timer, ms(200));
        host.send(NodeId((self.me.0 + 1) % 3), b"0");
        margin!(host, "ticks_left", 100u64.saturating_sub(self.ticks));
        if self.ticks == 5 && host.disk().open("state").is_err() {
            say!(host, "replacing the state at tick {}", self.ticks);
            let disk = host.disk();
            let _ = disk.create("state").and_then(|file| {
                file.write(0, b"data")?;
                disk.sync()?;
                file.sync()
            });
        }
    }
}

/// The plans of a search in which only `specialist` has a share, each with whether it failed.
fn search_by(specialist: &str, faults: &str) -> impl Iterator<Item = (Plan, bool)> + use<> {
    let share = |name: &String| format!("{name} = {}", u8::from(name == specialist));
    let shares: Vec<_> = specialists().iter().map(share).collect();
    let profile = format!(
        "only_faults = {faults}\naim.episode_gap = ['1ms', '500ms']\n[guided.shares]\n{}",
        shares.join("\n")
    );
    let profile = Profile::parse::<Lab<SyncsTooEarly>>(&profile).unwrap();
    let mut search = Search::new::<Lab<SyncsTooEarly>>(profile, Seed(0), &Default::default());
    std::iter::repeat_with(move || {
        let mut prepared = search.prepare(SearchStep::Propose).expect("every plan is valid");
        let plan = prepared.plan().clone();
        loop {
            match search.run::<Lab<SyncsTooEarly>>(prepared, &mut ()).expect("every plan is valid")
            {
                Attempt::Again(again) => prepared = *again,
                Attempt::Finished(run) => break (plan, run.violation.is_some()),
            }
        }
    })
}

#[test]
fn crash_points_find_a_window_between_two_syncs() {
    let mut runs = search_by("crash_points", "['power_loss']").take(150);
    let is_aimed = |plan: &Plan| plan.faults.iter().any(|fault| fault.crash_point.is_some());
    assert!(runs.any(|(plan, failed)| failed && is_aimed(&plan)));
}

#[test]
fn blackouts_cut_every_node_in_that_window_more_than_once() {
    let mut runs = search_by("blackouts", "['power_loss']").take(300);
    let is_aimed = |fault: &&Fault| {
        fault.target == Target::All && fault.crash_point.iter().any(|it| it.before.is_some())
    };
    assert!(runs.any(|(plan, failed)| failed && plan.faults.iter().filter(is_aimed).count() > 2));
}

#[test]
fn regroupings_wake_an_old_machine_beside_nodes_that_were_cut_off_until_then() {
    let wakes_in_the_past = |(plan, _): &(Plan, bool)| {
        plan.faults.iter().any(|spare| match &spare.action {
            Action::Spare { hangs_for, stale_peers: Some(peers), .. } => (plan.faults.iter())
                .any(|cut| cut.target == *peers && cut.at + cut.lasts == spare.at + *hangs_for),
            _ => false,
        })
    };
    let faults = "['partition', 'spare']\nfaults.spare.percent = 30";
    let count = |name| search_by(name, faults).take(200).filter(wakes_in_the_past).count();
    let (forced, by_chance) = (count("regroupings"), count("random"));
    assert!(forced > 15 + by_chance, "{forced} and {by_chance}");
}

#[test]
fn held_steps_hold_a_kind_that_is_really_sent_on_every_link() {
    let plans = search_by("held_steps", "['clog']").take(200);
    let faults = Vec::from_iter(plans.flat_map(|(plan, _)| plan.faults));
    let count = |kind: &str| {
        let hold = Action::Clog(Pick { kind: Some(kind.into()), ..Pick::ALL });
        faults.iter().filter(|fault| fault.target == Target::All && fault.action == hold).count()
    };
    assert!(count("even") > 100 + count("odd"), "{} and {}", count("even"), count("odd"));
}

#[test]
fn interrupted_steps_keep_a_node_away_from_within_a_step_until_an_operator_would_give_up() {
    let is_interrupted = |(plan, _): &(Plan, bool)| {
        let [.., step, crash] = &plan.faults[..] else { return false };
        matches!((&step.action, &crash.action), (Action::Operator(_), Action::Crash))
            && crash.at < step.at + ms(400)
            && crash.at + ms(1000) < plan.calm_at.min(crash.at + crash.lasts)
    };
    let faults = "['operator', 'crash']";
    let count = |name| search_by(name, faults).take(300).filter(is_interrupted).count();
    let (forced, by_chance) = (count("interrupted_steps"), count("operators"));
    assert!(forced > 30 + by_chance, "{forced} and {by_chance}");
}

#[test]
fn every_specialist_makes_plans_of_its_own_from_the_faults_that_the_profile_allows() {
    let allowed = ["power_loss", "partition", "loss", "clog", "disk_stall"];
    let plans_of = |specialist: &str| -> Vec<Plan> {
        search_by(specialist, &format!("{allowed:?}")).take(100).map(|(plan, _)| plan).collect()
    };
    let random = plans_of("random");
    for specialist in specialists().iter().filter(|name| *name != "random") {
        let plans = plans_of(specialist);
        assert!(plans != random, "{specialist} had nothing to work on");
        let mut faults = plans.iter().flat_map(|plan| &plan.faults);
        assert!(faults.all(|fault| allowed.contains(&fault.action.kind().name())), "{specialist}");
    }
}

/// What a search under this profile makes of a saved plan, unless it drops it.
fn repaired(profile: &str, plan: &Plan) -> Option<Plan> {
    let profile = Profile::parse::<Lab<SyncsTooEarly>>(profile).unwrap();
    let mut search = Search::new::<Lab<SyncsTooEarly>>(profile, Seed(0), &Default::default());
    let step = SearchStep::Replay(Box::new(plan.clone()), Default::default());
    search.prepare(step).ok().map(|prepared| prepared.plan().clone())
}

#[test]
fn a_saved_plan_is_unchanged_under_its_own_profile_and_fits_any_other() {
    let own = "aim.episode_gap = ['1ms', '500ms']\nworkload.rate = [2, 5]\nbursts.rate = 500";
    let narrow = "aim.episode_gap = ['1ms', '500ms']
        workload = { clients = 2, keys = 3, value_bytes_max = 9, rate = 1 }
        bursts.count = 0
        load_windows.percent = 0
        guided.read_after_write_percent = 0
        faults.crash.lasts = '10ms'
        faults.reorder = { by = '1ms', per_million = 7 }
        faults.clock_offset.by = '2ms'";
    let profile = Profile::parse::<Lab<SyncsTooEarly>>(own).unwrap();
    let mut search = Search::new::<Lab<SyncsTooEarly>>(profile, Seed(0), &Default::default());
    for _ in 0..200 {
        let prepared = search.prepare(SearchStep::Propose).unwrap();
        let plan = prepared.plan().clone();
        search.run::<Lab<SyncsTooEarly>>(prepared, &mut ()).unwrap();
        assert_eq!(repaired(own, &plan).as_ref(), Some(&plan));

        let Plan { workload: load, faults, .. } = repaired(narrow, &plan).unwrap();
        assert_eq!((load.clients, load.keys, load.value_bytes_max, load.rate), (2, 3, 9, 1));
        assert!(load.bursts.is_empty() && load.read_after_write.is_none());
        for fault in faults {
            match fault.action {
                Action::Crash => assert!(fault.lasts <= ms(10)),
                Action::Reorder { pick, by, .. } => {
                    assert_eq!((pick.per_million.0, by), (7, ms(1)))
                }
                Action::ClockOffset { micros } => assert_eq!(micros.abs(), 2_000),
                _ => {}
            }
        }
    }

    let mut hostile = search.prepare(SearchStep::Propose).unwrap().plan().clone();
    hostile.workload.bursts = vec![Burst::new(ms(1), ms(25), 500); 1_000];
    assert_eq!(repaired(own, &hostile).unwrap().workload.bursts.len(), 28);
    hostile.calm_at = ms(10_000_000);
    assert_eq!(repaired(own, &hostile), None);
}

#[test]
fn the_opening_random_plans_end_sooner_when_other_cores_have_made_runs() {
    let by_specialist = |seed, hunt_runs| {
        let share = |name: &String| format!("{name} = {}\n", u8::from(name == "extreme_settings"));
        let shares: String = specialists().iter().map(share).collect();
        let size = "settings.width = { range = [16, 64], percent = 100 }";
        let profile = format!("{size}\nonly_faults = ['crash']\n[guided.shares]\n{shares}");
        let profile = Profile::parse::<Lab<SyncsTooEarly>>(&profile).unwrap();
        let mut search =
            Search::new::<Lab<SyncsTooEarly>>(profile, Seed(seed), &Default::default());
        search.hear::<Lab<SyncsTooEarly>>(News { hunt_runs, ..News::default() });
        let is_extreme = |_: &u32| {
            let prepared = search.prepare(SearchStep::Propose).unwrap();
            let size = prepared.plan().settings["width"];
            search.run::<Lab<SyncsTooEarly>>(prepared, &mut ()).unwrap();
            [16, 64].contains(&size)
        };
        (0..20).filter(is_extreme).count()
    };
    let [alone, among_many]: [usize; 2] =
        [0, 4000].map(|runs| (0..10).map(|seed| by_specialist(seed, runs)).sum());
    assert!(among_many > alone, "{among_many} and {alone}");
}

/// A search with every specialist, and the runs of its next so many steps.
fn runs_of(seed: u64, lessons: Vec<Lesson>, count: usize) -> Vec<(Plan, Box<GuidedRun>)> {
    let profile = Profile::parse::<Lab<SyncsTooEarly>>("aim.episode_gap = ['1ms', '500ms']");
    let mut search =
        Search::new::<Lab<SyncsTooEarly>>(profile.unwrap(), Seed(seed), &Default::default());
    search.hear::<Lab<SyncsTooEarly>>(News { hunt_runs: 1_000, lessons, found: Vec::new() });
    let run = |_| {
        let mut prepared = search.prepare(SearchStep::Propose).expect("every plan is valid");
        loop {
            let plan = prepared.plan().clone();
            match search.run::<Lab<SyncsTooEarly>>(prepared, &mut ()).expect("every plan is valid")
            {
                Attempt::Again(again) => prepared = *again,
                Attempt::Finished(run) => break (plan, run),
            }
        }
    };
    (0..count).map(run).collect()
}

fn lessons(runs: &[(Plan, Box<GuidedRun>)]) -> Vec<Lesson> {
    let lesson = |(plan, run): &(Plan, Box<GuidedRun>)| Lesson {
        plan: plan.to_json(),
        sightings: run.sightings.clone(),
        runs: 1,
    };
    runs.iter().map(lesson).collect()
}

#[test]
fn a_search_goes_on_from_features_that_it_was_only_told_of() {
    let teacher = runs_of(0, Vec::new(), 150);
    let told = teacher.iter().flat_map(|(_, run)| &run.features[..run.sightings.len()]);
    let told = Vec::from_iter(told);
    let [alone, taught] = [Vec::new(), lessons(&teacher)].map(|lessons| {
        let runs = runs_of(1, lessons, 150);
        let features = runs.iter().flat_map(|(_, run)| &run.features);
        let is_mutation = |plan: &Plan| teacher.iter().any(|(parent, _)| parent.luck == plan.luck);
        let mutations = runs.iter().filter(|(plan, _)| is_mutation(plan)).count();
        (features.filter(|feature| told.contains(feature)).count(), mutations)
    });
    assert!(matches!((alone, taught), ((1.., 0), (0, 1..))), "{alone:?}, {taught:?}");
}

#[test]
fn no_lesson_makes_a_search_crash_or_propose_an_invalid_plan() {
    let teacher = runs_of(0, Vec::new(), 50);
    for (old, new) in
        [("0", "9"), (",1", ",4000000000"), ("\",0,", "\",200,"), ("s\"", "d\""), ("[", "")]
    {
        let mut lessons = lessons(&teacher);
        for lesson in &mut lessons {
            lesson.runs = u64::MAX;
            lesson.sightings.iter_mut().for_each(|text| text.0 = text.0.replace(old, new));
        }
        runs_of(1, lessons, 60);
    }
}
