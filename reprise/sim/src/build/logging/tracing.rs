//! The subscriber for `tracing`. The usual ones read clocks and keep randomly keyed maps.

use super::is_traced;
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fmt::{Debug, Write};
use tracing_core::span::{Attributes, Id, Record};
use tracing_core::{Dispatch, Event, Field, Metadata, Subscriber, dispatcher};

/// Kept only in a traced run.
#[derive(Default)]
struct Spans {
    live: BTreeMap<u64, Span>,
    /// Outermost first.
    entered: Vec<u64>,
}

struct Span {
    name: &'static str,
    fields: String,
    handles: usize,
}

thread_local! {
    /// The system can see a span's ID, so they are numbered alike in every run.
    static LAST_ID: Cell<u64> = const { Cell::new(0) };
    static SPANS: RefCell<Spans> =
        const { RefCell::new(Spans { live: BTreeMap::new(), entered: Vec::new() }) };
}

pub fn install() {
    // If the system's own `main` has installed one, it wants that.
    let _ = dispatcher::set_global_default(Dispatch::new(Listener));
}

pub fn forget_spans() {
    LAST_ID.set(0);
    SPANS.take();
}

/// Such as `request{id=7}: append: `.
pub fn entered_spans() -> String {
    let describe = |Span { name, fields, .. }: &Span| match fields.trim_start() {
        "" => format!("{name}: "),
        fields => format!("{name}{{{fields}}}: "),
    };
    SPANS.with_borrow(|spans| {
        spans.entered.iter().filter_map(|id| spans.live.get(id)).map(describe).collect()
    })
}

/// Adds ` name=value` for each field, or just the text for the message.
fn append_to(text: &mut String) -> impl FnMut(&Field, &dyn Debug) {
    move |field, value| {
        let _ = match field.name() {
            "message" => write!(text, " {value:?}"),
            name => write!(text, " {name}={value:?}"),
        };
    }
}

fn change_spans(change: impl FnOnce(&mut Spans)) {
    if is_traced() {
        SPANS.with_borrow_mut(change);
    }
}

struct Listener;

impl Subscriber for Listener {
    fn enabled(&self, _: &Metadata<'_>) -> bool {
        true
    }

    fn event(&self, event: &Event<'_>) {
        if is_traced() {
            let (mut text, metadata) = (String::new(), event.metadata());
            event.record(&mut append_to(&mut text));
            super::write(
                metadata.level().as_str(),
                metadata.target(),
                metadata.file().zip(metadata.line()),
                text.trim_start(),
            );
        }
    }

    fn new_span(&self, attributes: &Attributes<'_>) -> Id {
        let id = LAST_ID.get() + 1;
        LAST_ID.set(id);
        if is_traced() {
            let mut fields = String::new();
            attributes.record(&mut append_to(&mut fields));
            let span = Span { name: attributes.metadata().name(), fields, handles: 1 };
            SPANS.with_borrow_mut(|spans| spans.live.insert(id, span));
        }
        Id::from_u64(id)
    }

    fn record(&self, id: &Id, values: &Record<'_>) {
        if is_traced() {
            let mut more = String::new();
            values.record(&mut append_to(&mut more));
            change_spans(|spans| {
                spans.live.entry(id.into_u64()).and_modify(|span| span.fields += &more);
            });
        }
    }

    fn record_follows_from(&self, _: &Id, _: &Id) {}

    fn enter(&self, id: &Id) {
        change_spans(|spans| spans.entered.push(id.into_u64()));
    }

    fn exit(&self, id: &Id) {
        change_spans(|spans| {
            if let Some(place) = spans.entered.iter().rposition(|&it| it == id.into_u64()) {
                spans.entered.remove(place);
            }
        });
    }

    fn clone_span(&self, id: &Id) -> Id {
        change_spans(|spans| {
            spans.live.entry(id.into_u64()).and_modify(|span| span.handles += 1);
        });
        id.clone()
    }

    fn try_close(&self, id: Id) -> bool {
        change_spans(|spans| {
            let Some(span) = spans.live.get_mut(&id.into_u64()) else { return };
            span.handles -= 1;
            if span.handles == 0 {
                spans.live.remove(&id.into_u64());
            }
        });
        // The truth is only known in a traced run, and the answer must not differ.
        false
    }
}
