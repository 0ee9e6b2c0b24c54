//! One finding, with its diagram.

use crate::api::{Confirmation, FindingView, TrackedFinding};
use crate::dashboard::frame::Frame;
use crate::dashboard::history::standing;
use crate::dashboard::parts::{Tone, badge, campaign_address, card, finding_address, label};
use maud::{Markup, html};
use reprise_campaign::numbers::counted;

/// Those that are followed come first.
const BRANCHES_SHOWN: usize = 3;

/// A finding, for the reader of this name. Its diagram is expected at its address and `/diagram`.
pub fn finding(reader: &str, view: &FindingView, branches: &[TrackedFinding]) -> String {
    let (finding, failure) = (&view.finding, &view.finding.failure);
    let address = finding_address(view.campaign, &finding.id);
    let breadcrumbs = [
        (view.campaign.to_string(), campaign_address(view.campaign)),
        (finding.id.to_string(), address.clone()),
    ];
    let evidence = html! {
        div.inside { pre { (failure.summary) @for line in &failure.evidence { "\n" (line) } } }
    };
    // Once there is a diagram, a reload would lose the reader's place in it.
    Frame { reader: Some(reader), breadcrumbs: &breadcrumbs, live: !view.has_diagram }.around(html! {
        div.heading {
            div.lead {
                h1 {
                    (failure.property) ": " (failure.symptom) (label(view.label))
                    @if let Some(confirmation) = &view.confirmation { (repetition(confirmation)) }
                }
                p.soft {
                    (failure.kind) " · build " code { (view.build_id.short()) } " · "
                    (counted(finding.seeds, "seed")) ", such as " (finding.example_seed) " · "
                    (counted(finding.faults_before as u64, "fault"))
                    @if finding.shrunk { ", shrunk to " (finding.plan.faults.len()) }
                    @else { ", not shrunk" }
                    @if finding.shrunk && !finding.minimal { " (shrinking stopped early)" }
                    @if finding.ignored { " · ignored" }
                }
                @for it in branches.iter().filter(|it| !it.story().is_empty() || !it.owner.is_empty()).take(BRANCHES_SHOWN) {
                    p.branch {
                        (standing(it)) " " @if it.branch.is_empty() { "off any branch" } @else { "on " (it.branch) }
                        span.soft {
                            @for clause in it.story() { " · " (clause) }
                            @if !it.owner.is_empty() { " · owned by " (it.owner) }
                        }
                    }
                }
            }
            pre aria-label="To replay it on your machine" {
                "reprise explain " (finding.id) " --farm URL\nreprise verify " (finding.id) " --farm URL"
            }
        }
        @if view.has_diagram {
            iframe.card title="Diagram" sandbox="allow-scripts" src={ (address) "/diagram" } {}
        } @else {
            (card("evidence", "Evidence", "no diagram has been drawn yet", evidence))
        }
    })
}

fn repetition(Confirmation { first, second, same }: &Confirmation) -> Markup {
    let (tone, verdict) = match (same, first == second) {
        (false, _) => (Tone::Bad, "did not replay alike"),
        (true, false) => (Tone::Quiet, "confirmed on a second machine"),
        (true, true) => (Tone::Quiet, "replayed on the same machine"),
    };
    html! { span title={ "on " (first) ", then on " (second) } { (badge(tone, verdict)) } }
}
