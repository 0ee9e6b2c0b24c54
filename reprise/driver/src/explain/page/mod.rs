//! One self-contained HTML page: the report, a space-time diagram and an inspector.
//!
//! A build's text reaches the page only as JSON in a data block, and the scripts put it only into
//! text nodes. The page's content security policy forbids loading anything.

mod data;

use crate::explain::gather::{Excerpt, Summary};
use crate::explain::report::Report;

const STYLE: &str = include_str!("page.css");
/// These share one scope, in this order.
const SCRIPTS: [&str; 8] = [
    include_str!("run.js"),
    include_str!("axis.js"),
    include_str!("diagram.js"),
    include_str!("odds.js"),
    include_str!("panels.js"),
    include_str!("views.js"),
    include_str!("controls.js"),
    "start();",
];

pub fn render(report: &Report, summary: &Summary, excerpt: &Excerpt) -> String {
    let json = serde_json::to_string(&data::Page::new(report, summary, excerpt))
        .expect("a page is plain data");
    // The data goes in last, so that nothing in it is taken for a placeholder. Without a `<` it
    // cannot end its block.
    include_str!("page.html")
        .replace("/*STYLE*/", STYLE)
        .replace("/*SCRIPT*/", &SCRIPTS.join("\n"))
        .replace("/*DATA*/", &json.replace('<', "\\u003c"))
}
