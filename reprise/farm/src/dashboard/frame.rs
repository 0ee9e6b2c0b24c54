//! The header and layout of every page, and the sign-in and error pages.

use maud::{DOCTYPE, Markup, html};

const REFRESH_SECONDS: u32 = 10;

pub struct Frame<'a> {
    /// Who is signed in.
    pub reader: Option<&'a str>,
    /// The way down to this page, as names and addresses.
    pub breadcrumbs: &'a [(String, String)],
    /// Whether the page reloads itself.
    pub live: bool,
}

impl Frame<'_> {
    const BARE: Frame<'static> = Frame { reader: None, breadcrumbs: &[], live: false };

    pub fn around(&self, content: Markup) -> String {
        let page = html! {
            (DOCTYPE)
            html lang="en" {
                head {
                    meta charset="utf-8";
                    meta name="viewport" content="width=device-width, initial-scale=1";
                    @if self.live { meta http-equiv="refresh" content=(REFRESH_SECONDS); }
                    title { @if let Some((name, _)) = self.breadcrumbs.last() { (name) " · " } "reprise farm" }
                    link rel="stylesheet" href="/dashboard.css";
                    link rel="icon" href="/icon.svg";
                }
                body {
                    header { nav {
                        a.brand href="/" { img src="/icon.svg" alt=""; "reprise farm" }
                        @for (name, address) in self.breadcrumbs { a.crumb href=(address) { (name) } }
                        @if let Some(reader) = self.reader {
                            div.pages { a href="/findings" { "Findings" } a href="/campaigns" { "Campaigns" } a href="/trends" { "Trends" } }
                        form method="post" action="/sign-out" { (reader) button { "Sign out" } }
                        }
                    } }
                    main { (content) }
                }
            }
        };
        page.into_string()
    }
}

/// A form that posts `token` to the address at which it is shown.
pub fn sign_in(message: Option<&str>) -> String {
    Frame::BARE.around(html! {
        form.card.alone method="post" {
            h1 { "Sign in" }
            label.soft for="token" { "Paste the token that you keep in " code { "REPRISE_TOKEN" } "." }
            input #token name="token" type="password" autocomplete="current-password" required autofocus;
            @if let Some(message) = message { p.notice.bad role="alert" { (message) } }
            button { "Sign in" }
        }
    })
}

/// Why a page cannot be shown. One that may pass keeps trying.
pub fn problem(what: &str, may_pass: bool) -> String {
    Frame { live: may_pass, ..Frame::BARE }.around(html! {
        section.card.alone {
            h1 { @if may_pass { "One moment" } @else { "Nothing to show" } }
            p.lead { (what) }
            @if may_pass { p.soft { "This page will try again by itself." } }
            a href="/" { "Back to the farm" }
        }
    })
}
