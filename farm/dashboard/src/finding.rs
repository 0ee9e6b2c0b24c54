//! One finding, with its diagram.

use crate::frame::Frame;
use crate::parts::{Tone, campaign_address, card, finding_address, label, tile};
use maud::{Markup, html};
use reprise_campaign::figures::grouped;
use reprise_farm_api::{Confirmation, FindingView};

/// A finding, for the reader of this name. Its diagram is expected at its address and `/diagram`.
pub fn finding(reader: &str, view: &FindingView) -> String {
    let (finding, failure) = (&view.finding, &view.finding.failure);
    let address = finding_address(view.campaign, &finding.id);
    let trail = [
        (view.campaign.to_string(), campaign_address(view.campaign)),
        (finding.id.to_string(), address.clone()),
    ];
    let shrunk = match finding.shrunk {
        true => format!("shrunk from {}", finding.faults_before),
        false => "not shrunk".into(),
    };
    let diagram = html! {
        iframe title="Diagram" sandbox="allow-scripts" src={ (address) "/diagram" } {}
    };
    let evidence = html! { div.inside { pre { (failure.summary) @for line in &failure.evidence { "\n" (line) } } } };
    let commands = html! {
        "on your machine: " code { "reprise hunt --farm URL --resume " (view.campaign) } ", then "
        code { "reprise replay " (finding.id) }
    };
    // Once there is a diagram, a reload would lose the reader's place in it.
    Frame { reader: Some(reader), trail: &trail, live: !view.has_diagram }.around(html! {
        div.lead {
            h1 { (failure.property) ": " (failure.symptom) (label(view.label)) }
            p.soft { (failure.kind) " · build " code { (view.build_id.short()) } }
        }
        div.tiles {
            (tile("Failing seeds", Tone::Plain, grouped(finding.seeds), format!("such as {}", finding.example_seed)))
            (tile("Faults in its plan", Tone::Plain, finding.plan.faults.len(), shrunk))
            (repetition(view.confirmation.as_ref()))
        }
        @if view.has_diagram { (card("diagram", "Diagram", commands, diagram)) }
        @else { (card("evidence", "Evidence (no diagram has been drawn yet)", commands, evidence)) }
    })
}

fn repetition(confirmation: Option<&Confirmation>) -> Markup {
    let title = "Run again";
    match confirmation {
        None => tile(title, Tone::Quiet, "Not yet", "a second machine repeats each shrunk plan"),
        Some(Confirmation { first, second, same }) => {
            let machines = match first == second {
                true => format!("both times on {first}"),
                false => format!("on {first}, then on {second}"),
            };
            match same {
                true => tile(title, Tone::Good, "Same trace", machines),
                false => tile(title, Tone::Bad, "Different trace", machines),
            }
        }
    }
}
