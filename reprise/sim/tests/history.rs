//! A Rust system that states its promise: one node that keeps a set in a file.

use reprise::history::{Guarantee, Promises, Recorder};
use reprise::*;
use reprise_plan::Seed;
use std::sync::{Arc, LazyLock};

fn promises() -> Promises {
    Promises { sets: Some(vec![Guarantee::Fresh]), ..Promises::default() }
}

/// A request is an item to add, or `None` for a read. Each reply is the whole set.
struct Store<const SYNCS: bool> {
    file: Arc<dyn File>,
    inbox: Inbox,
}

impl<const SYNCS: bool> Node for Store<SYNCS> {
    fn handle(&mut self, host: &mut dyn Host, event: Event<'_>) {
        let Event::Received { conn, bytes } = event else { return };
        let requests: Vec<Option<u64>> = self.inbox.feed(conn, bytes).unwrap();
        for request in requests {
            if let Ok(items) = self.apply(request) {
                host.write(conn, &encode(&items));
            }
        }
    }
}

impl<const SYNCS: bool> Store<SYNCS> {
    /// Items are numbers, and the byte at that offset says whether one is in the set.
    fn apply(&self, request: Option<u64>) -> Result<Vec<usize>, DiskError> {
        request.map_or(Ok(()), |item| self.file.write(item, &[1]))?;
        if SYNCS {
            self.file.sync()?;
        }
        let mut bytes = vec![0; self.file.size()? as usize];
        self.file.read(0, &mut bytes)?;
        Ok((0..bytes.len()).filter(|&it| bytes[it] == 1).collect())
    }
}

struct Sets<const SYNCS: bool> {
    history: Recorder,
    calls: Calls<u64, Vec<usize>>,
    made: u64,
}

fn is_read(id: u64) -> bool {
    id.is_multiple_of(4)
}

impl<const SYNCS: bool> System for Sets<SYNCS> {
    type Node = Store<SYNCS>;

    fn spec() -> Spec {
        static PROPERTIES: LazyLock<Vec<history::Property>> =
            LazyLock::new(|| promises().properties());
        Spec {
            name: "sets",
            nodes: 1,
            operations: &["any"],
            properties: &PROPERTIES,
            reference_profile: "duration = '5s'\ncalm = '2s'\nonly_faults = ['power_loss']\n\
                bursts.count = 0\nload_windows.percent = 0\nworkload.rate = 40\n\
                settings.tears_leave_garbage = 0\nfaults.power_loss = { every = '1s', lasts = '10ms' }",
            ..Spec::default()
        }
    }

    fn new(setup: &Setup<'_>) -> Result<Self, PlanError> {
        let calls = Calls::new(Span::secs(1), |bytes| decode(bytes));
        Ok(Sets { history: Recorder::new(setup, promises())?, calls, made: 0 })
    }

    fn booter(&self) -> impl Fn(NodeId, &mut dyn Host) -> Option<Self::Node> + 'static {
        |node, host| {
            always!(host, node == NodeId(0), "store.is_first");
            always!(host, node.0 < 2, "store.is_early");
            always!(host, node.0 < 2, "store.is_early");
            if node != NodeId(0) {
                always!(host, node.0 < 3, "store.is_early");
                always!(host, node == NodeId(1), "store.is_second");
            }
            let disk = host.disk();
            let file = disk.open_or_create("set").and_then(|file| disk.sync().map(|()| file));
            let file = file.inspect_err(|error| host.exit(format_args!("{error}"))).ok()?;
            Some(Store { file, inbox: Inbox::default() })
        }
    }

    fn drive(&mut self, clients: &mut dyn Clients, event: ClientEvent) -> Result<(), Violation> {
        if let ClientEvent::Arrival(Arrival { client, .. }) = event {
            self.made += 1;
            let (id, request) = (self.made, Some(self.made).filter(|&id| !is_read(id)));
            let call = request.map_or("members s".into(), |item| format!("add s {item}"));
            self.history.record(clients, "c", NodeId(0), &format!("{id} {call}"))?;
            self.calls.call(clients, client, NodeId(0), &encode(&request), id);
        } else if let Some((id, Some(items))) = self.calls.handle(clients, &event) {
            let items = items.iter().filter(|_| is_read(id)).map(|item| format!(" {item}"));
            self.history.record(
                clients,
                "c",
                NodeId(0),
                &format!("{id} ok{}", String::from_iter(items)),
            )?;
        }
        Ok(())
    }

    fn finish(&mut self, world: &dyn Inspector) -> Result<(), Violation> {
        self.history.finish(world)
    }
}

fn violations<S: System>() -> Vec<Violation> {
    let plans = (0..20).map(|seed| expand::<S>(&Profile::reference::<S>(), Seed(seed)));
    plans.filter_map(|plan| run::<S>(&plan, &mut ()).unwrap().violation).collect()
}

#[test]
fn a_set_loses_items_only_if_it_does_not_sync() {
    assert_eq!(violations::<Sets<true>>(), []);
    let found = violations::<Sets<false>>();
    assert!(found.len() >= 10, "{}", found.len());
    for violation in found {
        assert_eq!((&*violation.property, &*violation.symptom), ("sets", "lost item"));
        assert!(violation.evidence[0].contains("called `add s") && violation.events.len() >= 2);
    }
}

#[test]
fn a_run_names_the_terms_that_it_checked_and_the_assertions_that_held() {
    let plan = expand::<Sets<true>>(&Profile::reference::<Sets<true>>(), Seed(0));
    let checks = run::<Sets<true>>(&plan, &mut ()).unwrap().checks.unwrap();
    let made = ["sets: Fresh", "store.is_first", "store.is_second"].map(|it| checks.contains(it));
    assert_eq!(made, [true, true, false], "{checks:?}");
}

#[test]
fn an_assertion_does_not_stand_in_for_another_with_its_name() {
    let plan = expand::<Sets<true>>(&Profile::reference::<Sets<true>>(), Seed(0));
    let checks = run::<Sets<true>>(&plan, &mut ()).unwrap().checks.unwrap();
    let terms = Vec::from_iter(checks.iter().filter_map(|it| it.strip_prefix("store.is_early: ")));
    assert_eq!(terms, ["node.0 < 2", "node.0 < 2 (in 2 places)"]);
}

/// A system that only records these lines, under a promise of serializable transactions.
struct Scripted<const SCRIPT: usize>(Recorder);

const SCRIPTS: [&str; 2] = [
    "1 txn append x 1 append y 1; 2 txn read x read y; 2 ok nil 1; 1 ok",
    "1 txn append x 1 append x 2; 2 txn read x; 2 ok 1; 1 ok; 2 txn read x; 2 ok 1,2",
];

fn serializable() -> Promises {
    Promises { transactions: Some(history::Isolation::Serializable), ..Promises::default() }
}

impl<const SCRIPT: usize> System for Scripted<SCRIPT> {
    type Node = Store<true>;

    fn spec() -> Spec {
        static PROPERTIES: LazyLock<Vec<history::Property>> =
            LazyLock::new(|| serializable().properties());
        Spec { properties: &PROPERTIES, ..Sets::<true>::spec() }
    }

    fn new(setup: &Setup<'_>) -> Result<Self, PlanError> {
        Recorder::new(setup, serializable()).map(Scripted)
    }

    fn booter(&self) -> impl Fn(NodeId, &mut dyn Host) -> Option<Self::Node> + 'static {
        |_, host| {
            Some(Store { file: host.disk().open_or_create("set").ok()?, inbox: Inbox::default() })
        }
    }

    fn drive(&mut self, _: &mut dyn Clients, _: ClientEvent) -> Result<(), Violation> {
        Ok(())
    }

    fn finish(&mut self, world: &dyn Inspector) -> Result<(), Violation> {
        for line in SCRIPTS[SCRIPT].split("; ") {
            self.0.record(world, "c", NodeId(0), line)?;
        }
        self.0.finish(world)
    }
}

#[test]
fn a_run_is_not_checked_to_its_end_if_an_ignored_anomaly_may_hide_another() {
    fn is_cut_short<S: System>() -> bool {
        let mut plan = expand::<S>(&Profile::reference::<S>(), Seed(0));
        plan.faults.clear();
        let Violation { property, symptom, .. } =
            run::<S>(&plan, &mut ()).unwrap().violation.unwrap();
        plan.report.ignore.push(reprise_plan::IgnoredSymptom { property, symptom });
        let outcome = run::<S>(&plan, &mut ()).unwrap();
        assert!(outcome.violation.is_none() && outcome.ignored.is_some());
        outcome.cut_short
    }
    assert!(!is_cut_short::<Scripted<0>>());
    assert!(is_cut_short::<Scripted<1>>());
}
