//! An independent checker's opinion of histories recorded from the real store.

use crate::firing::CachesReads;
use crate::hints::NoBug;
use crate::injected_bug::{Inbox, InjectedBug, WithBug};
use crate::{plan, run};
use chainkv_core::Message;
use chainkv_sim::ChainKv;
use chainkv_sim::model::{Command, Key, KeyValue, Reply, Value};
use porcupine_rs::Operation;
use reprise::linearizability::{Cells, Model, Outcome};
use reprise::plan::{Seed, Violation};
use reprise::{Host, NodeId, Span};
use serde_json::json;
use std::collections::BTreeMap;

#[test]
fn porcupine_agrees_on_histories_of_the_real_store_and_of_a_buggy_one() {
    let mut violations = 0;
    for luck in 0..100 {
        let role = ["head", "middle", "tail"][luck as usize % 3];
        let mut plan = plan(
            json!([{ "at": "5s", "lasts": "2s", "target": { "role": role }, "do": "power_loss" }]),
        );
        (plan.luck, plan.calm_at) = (Seed(luck), Span::secs(10));
        // Porcupine takes minutes once an outage piles dozens of operations on one group of keys.
        (plan.workload.rate, plan.workload.keys, plan.workload.key_skew) = (20, 64, 1);
        assert_eq!(run::<WithBug<ComparedWithPorcupine<NoBug>>>(&plan).violation, None);
        let verdict = run::<WithBug<ComparedWithPorcupine<CachesReads>>>(&plan).violation;
        violations += u32::from(verdict.is_some());
    }
    assert!(violations >= 20, "only {violations} of the buggy histories were bad");
}

#[derive(Default)]
struct ComparedWithPorcupine<S>(S);

impl<S: InjectedBug> InjectedBug for ComparedWithPorcupine<S> {
    fn receive(&mut self, host: &mut dyn Host, from: NodeId, message: Message) -> Inbox {
        self.0.receive(host, from, message)
    }

    fn send(&mut self, message: Message) -> Option<Message> {
        self.0.send(message)
    }

    fn inspect(system: &ChainKv, verdict: &Result<(), Violation>) {
        let history = system.history();
        let mut groups = BTreeMap::<Key, Vec<Operation<Group>>>::new();
        for id in history.ids() {
            let (command, (called, returned)) = (*history.input(id), history.interval(id));
            let reply = match history.outcome(id) {
                Outcome::Returned(reply) => Some(reply.clone()),
                Outcome::Unknown if !command.is_read() => None,
                _ => continue,
            };
            groups.entry(command.keys()[0].group()[0]).or_default().push(Operation {
                client_id: None,
                call_time: called.into(),
                return_time: returned.map_or(i64::MAX, i64::from),
                op: (command, reply),
                metadata: None,
            });
        }
        let good = groups.values().all(|group| porcupine_rs::check_operations(group));
        assert_eq!(good, verdict.is_ok(), "{verdict:#?}");
    }
}

/// The keys of one group.
#[derive(Clone, Debug)]
struct Group;

impl porcupine_rs::Model for Group {
    type State = [Value; 4];
    type Op = (Command, Option<Reply>);
    type Metadata = ();

    fn init() -> [Value; 4] {
        [Value::Nil; 4]
    }

    fn step(state: &[Value; 4], (command, reply): &Self::Op) -> (bool, [Value; 4]) {
        let (keys, mut cells) = (command.keys()[0].group(), Cells::new(Value::Nil));
        keys.iter().zip(state).for_each(|(key, &value)| cells.set(key.0, value));
        let expected = KeyValue.apply(&mut cells, command);
        let next = std::array::from_fn(|nth| *cells.get(keys[nth].0));
        (reply.as_ref().is_none_or(|reply| *reply == expected), next)
    }
}
