//! A farm's state as web pages. Each function takes what the API would answer, and gives HTML.
//!
//! The templates escape all text, and the pages have no scripts and no inline styles, so they are
//! served under [`PAGE_POLICY`], which allows neither. A finding's diagram is another matter: a
//! worker drew it, so it is shown in a frame, under [`DIAGRAM_POLICY`].
//!
//! This module knows nothing of HTTP, tokens or the database.

mod campaign;
mod chart;
mod finding;
mod frame;
mod history;
mod lines;
mod overview;
mod parts;
mod release;
mod words;

pub use campaign::campaign;
pub use finding::finding;
pub use frame::{problem, sign_in};
pub use history::{TREND_DAYS, campaign_list, finding_list, trends};
pub use overview::overview;
pub use release::release;

/// The style sheet, which pages expect at `/dashboard.css`.
pub const STYLE: &str = include_str!("dashboard.css");

/// The icon, which pages expect at `/icon.svg`.
pub const ICON: &str = include_str!("icon.svg");

/// The content security policy for these pages.
pub const PAGE_POLICY: &str = "default-src 'none'; style-src 'self'; img-src 'self'; \
    frame-src 'self'; form-action 'self'; base-uri 'none'; frame-ancestors 'none'";

/// The policy for a diagram. Its scripts run in an origin of their own, and can fetch nothing.
pub const DIAGRAM_POLICY: &str = "sandbox allow-scripts; default-src 'none'; \
    style-src 'unsafe-inline'; script-src 'unsafe-inline'; form-action 'none'; base-uri 'none'; \
    frame-ancestors 'self'";
