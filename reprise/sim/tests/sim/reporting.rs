//! A plan may narrow what its run reports.

use crate::lab::{Lab, Toy, ms, plan, tell};
use reprise::{Inspector, Observation};
use reprise_host::{Event, Host, Node, NodeId, TimerId, always, emit};
use reprise_plan::{IgnoredSymptom, Plan, Violation};
use serde_json::json;

/// Breaks `early` after 1 s, `late` after 2 s, and an assertion after 3 s.
struct Breaker(u32);

impl Node for Breaker {
    fn handle(&mut self, host: &mut dyn Host, _: Event<'_>) {
        self.0 += 1;
        emit!(host, self.0);
        always!(host, self.0 < 3, "counts_to_two");
        host.set_timer(TimerId(0), ms(1_000));
    }
}

impl Toy for Breaker {
    fn boot(_: NodeId, host: &mut dyn Host) -> Option<Breaker> {
        host.set_timer(TimerId(0), ms(1_000));
        Some(Breaker(0))
    }

    fn observe(_: &dyn Inspector, seen: Observation<'_>) -> Result<(), Violation> {
        let Observation::Emitted { event, .. } = seen else { return Ok(()) };
        match event.downcast_ref::<u32>() {
            Some(1) => Err(Violation::new("early", "broken", "")),
            Some(2) => Err(Violation::new("late", "broken", "")),
            _ => Ok(()),
        }
    }
}

/// The properties of the reported and the ignored violation.
fn reported(properties: &[&str], ignore: &[(&str, &str)]) -> [Option<String>; 2] {
    let outcome = tell::<Breaker>(&narrowed(properties, ignore)).outcome;
    [outcome.violation, outcome.ignored].map(|it| it.map(|violation| violation.property))
}

fn narrowed(properties: &[&str], ignore: &[(&str, &str)]) -> Plan {
    let mut plan = plan(json!([]));
    plan.report.properties = properties.iter().map(|&name| name.into()).collect();
    for &(property, symptom) in ignore {
        let (property, symptom) = (property.into(), symptom.into());
        plan.report.ignore.push(IgnoredSymptom { property, symptom });
    }
    Plan::from_json(&plan.to_json()).unwrap()
}

#[test]
fn a_run_goes_on_past_a_property_that_is_not_reported_but_not_past_an_assertion() {
    assert_eq!(reported(&[], &[]), [Some("early".into()), None]);
    assert_eq!(reported(&["late"], &[]), [Some("late".into()), None]);
    assert_eq!(reported(&["unbroken"], &[]), [Some("counts_to_two".into()), None]);
}

#[test]
fn an_ignored_symptom_is_noted_and_the_run_goes_on() {
    let early = ("early", "broken");
    assert_eq!(reported(&[], &[early]), [Some("late".into()), Some("early".into())]);
    assert_eq!(reported(&[], &[("early", "otherwise")]), [Some("early".into()), None]);
    let assertion = ("counts_to_two", Violation::FAILED_ASSERTION);
    assert_eq!(reported(&["unbroken"], &[assertion]), [None, Some("counts_to_two".into())]);
}

#[test]
fn an_unknown_property_is_refused_with_the_choices() {
    let error = reprise::run::<Lab<Breaker>>(&narrowed(&["lat"], &[]), &mut ()).unwrap_err();
    assert!(error.to_string().contains("use one of: early, late"), "{error}");
}
