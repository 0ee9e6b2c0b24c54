//! Components that several pages use.

use crate::api::{Ending, FindingSummary, GateStage, Priority, Source, Status};
use crate::dashboard::words::span;
use maud::{Markup, Render, html};
use reprise_campaign::Label;
use reprise_campaign::numbers::{grouped, percent};
use std::fmt::Display;

/// What a colour means. Words always say the same, for those who cannot see it.
#[derive(Clone, Copy)]
pub enum Tone {
    Plain,
    Quiet,
    Busy,
    Good,
    Warn,
    Bad,
}

impl Render for Tone {
    fn render_to(&self, class: &mut String) {
        class.push_str(match self {
            Tone::Plain => "plain",
            Tone::Quiet => "quiet",
            Tone::Busy => "busy",
            Tone::Good => "good",
            Tone::Warn => "warn",
            Tone::Bad => "bad",
        });
    }
}

pub fn campaign_address(campaign: impl Display) -> String {
    format!("/campaigns/{campaign}")
}

pub fn finding_address(campaign: impl Display, finding: impl Display) -> String {
    format!("/campaigns/{campaign}/findings/{finding}")
}

pub fn commit_address(commit: &str) -> String {
    format!("/commits/{commit}")
}

/// A build's source, which leads to its commit's page unless it has been modified.
pub fn source(source: &Source) -> Markup {
    html! { @if source.is_modified { (source) } @else { a href=(commit_address(&source.commit.id)) { (source) } } }
}

pub fn card(id: &str, title: &str, note: impl Render, content: Markup) -> Markup {
    html! { section.card #(id) { header { h2 { (title) } span { (note) } } div { (content) } } }
}

pub fn tile(title: &str, tone: Tone, figure: impl Render, note: impl Render) -> Markup {
    html! { section.tile { h2 { (title) } strong.(tone) { (figure) } small { (note) } } }
}

pub fn empty(why: &str) -> Markup {
    html! { p.empty { (why) } }
}

pub fn badge(tone: Tone, text: impl Render) -> Markup {
    html! { span.badge.(tone) { (text) } }
}

pub fn meter(tone: Tone, share: f64) -> Markup {
    html! { div.meter.(tone) { progress value=(format!("{share:.3}")) {} span { (percent(share)) } } }
}

pub fn label(label: Label) -> Markup {
    let tone = match label {
        Label::New => Tone::Bad,
        Label::Known => Tone::Warn,
        Label::NotReproduced | Label::OutsideProfile | Label::NotRun => Tone::Quiet,
        Label::Gone => Tone::Good,
    };
    badge(tone, label.to_string())
}

/// Where a campaign has got to, in a word.
pub fn stage(status: &Status) -> (Tone, &'static str) {
    match &status.ending {
        Some(Ending::Broken(_)) => (Tone::Bad, "broken"),
        Some(Ending::Cancelled) => (Tone::Quiet, "cancelled"),
        None if status.leases == 0 && status.seeds_checked == 0 => (Tone::Quiet, "waiting"),
        _ if status.gate == Some(GateStage::Unprepared) => (Tone::Busy, "preparing"),
        _ if status.gate == Some(GateStage::Comparing) => (Tone::Busy, "comparing"),
        None => (Tone::Busy, "running"),
        Some(_) if !status.finished && status.shrinking > 0 => (Tone::Busy, "shrinking"),
        Some(_) if !status.finished => (Tone::Busy, "finishing"),
        Some(Ending::TooManyFailures) => (Tone::Bad, "too many failures"),
        Some(_) if status.passed => (Tone::Good, "passed"),
        Some(_) if status.seeds_failed > 0 || status.findings > 0 => (Tone::Bad, "failed"),
        Some(_) => (Tone::Quiet, "finished"),
    }
}

pub fn findings(summaries: &[FindingSummary]) -> Markup {
    let count = |label| summaries.iter().filter(|summary| summary.label == label).count();
    let [new, known, gone] = [Label::New, Label::Known, Label::Gone].map(count);
    let rows = html! {
        table {
            tr { th { "Finding" } th {} th { "What went wrong" } th.number { "Seeds" } th { "Seen in" } }
            @for it in summaries { tr {
                td { a href=(finding_address(it.campaign, &it.id)) { code { (it.id) } } }
                td { (label(it.label)) }
                td.wide title=(it.summary) {
                    (it.property) ": " (it.symptom)
                    span.soft {
                        " · " (it.kind)
                        @if it.inherited { " · inherited from the base" }
                        @if it.ignored { " · ignored" }
                        @if !it.shrunk { " · not shrunk" }
                        @else if !it.minimal { " · shrinking stopped early" }
                    }
                    small { (it.summary) }
                }
                td.number { (grouped(it.seeds)) }
                td { a href=(campaign_address(it.campaign)) { (it.campaign) } }
            } }
        }
    };
    let content = if summaries.is_empty() { empty("There are none so far.") } else { rows };
    card("findings", "Findings", format!("{new} new · {known} known · {gone} gone"), content)
}

/// `when` words the time of a submission.
pub fn campaigns<'a>(
    all: impl IntoIterator<Item = &'a Status>,
    when: impl Fn(i64) -> String,
) -> Markup {
    html! {
        table {
            tr {
                th { "Campaign" } th {} th { "User" } th { "Build" } th { "Progress" }
                @for title in ["Checked", "Failed", "Findings", "CPU", "Submitted"] { th.number { (title) } }
            }
            @for status in all { tr {
                @let (tone, stage) = stage(status);
                td { a href=(campaign_address(status.id)) { (status.id) } }
                td { (badge(tone, stage)) }
                td.name {
                    (status.owner)
                    @if status.priority == Priority::Background { span.soft { " · background" } }
                }
                td.name { (status.system) " " code.soft { (status.build_id.short()) } @if let Some(own) = &status.source { small title=(own) { (source(own)) } } }
                td.wide { (meter(if status.finished { Tone::Quiet } else { Tone::Busy }, status.done)) }
                td.number { (grouped(status.seeds_checked)) }
                td.number.bad[status.seeds_failed > 0] { (grouped(status.seeds_failed)) }
                td.number { (status.findings) }
                td.number { (span(status.cpu.as_secs())) }
                td.number.soft { (when(status.submitted)) }
            } }
        }
    }
}
