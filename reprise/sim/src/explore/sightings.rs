//! Puts a run's new features into words, so that other processes can go on from them without making
//! that run. The words name probes, messages and steps, and so still hold after an edit that leaves the
//! run as it was. See journal/sharing-features.md.

use super::feature_map;
use super::features::{Detail, Hit};
use crate::expand::Moment;
use crate::profile::Signal;
use crate::{Condition, System};
use reprise_plan::{Catalog, NodeId, Plan, Sighting, Span};
use serde::{Deserialize, Serialize};

/// A run tells of so many features. One that has more is among a search's first, and every process soon
/// sees those for itself.
const SIGHTINGS_MAX: usize = 24;
/// The top byte of a lead's ID, where other features have their signal.
const LEAD_KIND: u64 = 0xfe;

/// Something that a run showed and that is worth going back to.
pub(super) enum Seen {
    Feature(Hit),
    /// Hidden damage. `nth` tells the runs that have its symptom apart.
    Lead {
        symptom: u64,
        nth: u64,
        moment: Moment,
        events: u64,
    },
}

impl Seen {
    /// The name under which the corpus knows it.
    pub fn id(&self) -> u64 {
        match *self {
            Seen::Feature(Hit { signal, feature, .. }) => feature_map::id(signal, feature),
            Seen::Lead { symptom, nth, .. } => {
                LEAD_KIND << 56 | crate::luck::mix(symptom, nth) >> 8
            }
        }
    }
}

/// A tuple, since a corpus has tens of thousands. The number is what it cost to get there.
#[derive(Serialize, Deserialize)]
struct Words(What, Where, u32);

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum What {
    Plain(Signal, u64),
    Message(u64, NodeId, String, Span),
    Disk(u64, Option<String>, u32, u16),
    Step(u64, String, NodeId),
    Margin(u64, u64, u64),
    Lead(u64, u64),
}

/// A [`Moment`]'s fields, in its order.
#[derive(Serialize, Deserialize)]
struct Where(Span, NodeId, Option<String>, Vec<(u32, u8, u32)>, Option<NodeId>, Option<String>);

/// The first of a run's new features, which come in order of their worth.
pub(super) fn write(new: &[Seen], catalog: &Catalog) -> Vec<Sighting> {
    let words = new.iter().take(SIGHTINGS_MAX).map(|seen| {
        let (what, moment, events) = match *seen {
            Seen::Feature(ref hit) => (What::of(hit), hit.moment, hit.events),
            Seen::Lead { symptom, nth, moment, events } => {
                (What::Lead(symptom, nth), moment, events)
            }
        };
        Words(what, Where::of(&moment, catalog), events.try_into().unwrap_or(u32::MAX))
    });
    words.map(|words| Sighting(serde_json::to_string(&words).expect("it is plain data"))).collect()
}

/// Gives `None` for what no run of this plan on this build could have shown.
pub(super) fn read<S: System>(text: &Sighting, plan: &Plan, catalog: &Catalog) -> Option<Seen> {
    let Words(what, place, events) = serde_json::from_str(&text.0).ok()?;
    let (moment, events) = (place.moment::<S>(plan, catalog)?, u64::from(events));
    let node = |node: NodeId| (node.0 < catalog.nodes).then_some(node);
    let (signal, feature, detail) = match what {
        What::Lead(symptom, nth) => return Some(Seen::Lead { symptom, nth, moment, events }),
        What::Plain(
            signal @ (Signal::Probes | Signal::Sequences | Signal::Acknowledgements),
            id,
        ) => (signal, id, Detail::None),
        What::Plain(..) => return None,
        What::Message(id, from, kind, sent_at) => {
            let (from, kind, sent_at) = (node(from)?, kind.into(), sent_at.min(moment.at));
            (Signal::Messages, id, Detail::Message { from, kind, sent_at })
        }
        What::Disk(id, before, skip, unsynced) => {
            (Signal::CrashPoints, id, Detail::Disk { before, skip, unsynced: unsynced.into() })
        }
        What::Step(id, name, target) => {
            let step = S::runbook().iter().find(|step| step.name == name)?.name;
            (Signal::Steps, id, Detail::Step { step, target: node(target)? })
        }
        What::Margin(id, measure, distance) => {
            (Signal::Margins, id, Detail::Margin { measure, distance })
        }
    };
    Some(Seen::Feature(Hit { signal, feature, moment, detail, events }))
}

impl What {
    fn of(&Hit { signal, feature, ref detail, .. }: &Hit) -> What {
        match detail.clone() {
            Detail::None => What::Plain(signal, feature),
            Detail::Message { from, kind, sent_at } => {
                What::Message(feature, from, kind.into(), sent_at)
            }
            Detail::Disk { before, skip, unsynced } => {
                What::Disk(feature, before, skip, unsynced.try_into().unwrap_or(u16::MAX))
            }
            Detail::Step { step, target } => What::Step(feature, step.into(), target),
            Detail::Margin { measure, distance } => What::Margin(feature, measure, distance),
        }
    }
}

impl Where {
    fn of(moment: &Moment, catalog: &Catalog) -> Where {
        let conditions = moment.conditions[..catalog.nodes.into()].iter().map(|node| {
            let absence =
                u8::from(node.down) | u8::from(node.stopped) << 1 | u8::from(node.cut_off) << 2;
            (node.roles, absence, node.torn_write_kind)
        });
        let probe = moment.probe.map(|probe| catalog.probes[probe].name.clone());
        let message = moment.latest_message.map(String::from);
        Where(moment.at, moment.node, probe, conditions.collect(), moment.local_reader, message)
    }

    fn moment<S: System>(self, plan: &Plan, catalog: &Catalog) -> Option<Moment> {
        let Where(at, node, probe, conditions, local_reader, message) = self;
        let is_node = |node: &NodeId| node.0 < catalog.nodes;
        // The run may have had a longer calm than its plan now has, but no later moment is of use.
        let mut moment =
            Moment::plain(at.min(plan.calm_at + plan.calm_for), Some(node).filter(is_node)?);
        moment.probe =
            probe.and_then(|name| catalog.probes.iter().position(|own| own.name == name));
        moment.local_reader = local_reader.filter(is_node);
        moment.latest_message = message
            .and_then(|name| S::spec().message_kinds.iter().copied().find(|&own| own == name));
        let known_roles = (1u64 << catalog.roles.len()) - 1;
        let nodes = moment.conditions[..catalog.nodes.into()].iter_mut();
        for (condition, (roles, absence, torn_write_kind)) in nodes.zip(conditions) {
            let [down, stopped, cut_off] = [1, 2, 4].map(|bit| absence & bit != 0);
            let roles = roles & known_roles as u32;
            *condition = Condition { roles, down, stopped, cut_off, torn_write_kind };
        }
        Some(moment)
    }
}
