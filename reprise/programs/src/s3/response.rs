//! S3's responses, and their XML.

use std::io::Write;
use std::sync::Arc;

const NOT_IMPLEMENTED: u16 = 501;

#[derive(Debug)]
pub struct Response {
    pub status: u16,
    pub headers: Vec<(String, String)>,
    pub body: Arc<[u8]>,
    /// What it lacks, if that is why it fails.
    lacks: Option<String>,
}

/// An element that holds some text.
pub fn leaf(name: &str, text: impl ToString) -> String {
    let text = text.to_string().replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;");
    branch(name, [text.replace('\r', "&#13;")])
}

/// An element that holds others.
pub fn branch(name: &str, children: impl IntoIterator<Item = String>) -> String {
    format!("<{name}>{}</{name}>", String::from_iter(children))
}

impl Response {
    pub fn empty(status: u16) -> Response {
        Response { status, headers: Vec::new(), body: Arc::default(), lacks: None }
    }

    pub fn xml(name: &str, children: impl IntoIterator<Item = String>) -> Response {
        let text = format!(r#"<?xml version="1.0" encoding="UTF-8"?>{}"#, branch(name, children));
        Response { body: text.as_bytes().into(), ..Response::empty(200) }
            .with("Content-Type", "application/xml")
    }

    pub fn error(status: u16, code: &str) -> Response {
        Response { status, ..Response::xml("Error", [leaf("Code", code), leaf("Message", code)]) }
    }

    pub fn lacking(feature: String) -> Response {
        Response { lacks: Some(feature), ..Response::error(NOT_IMPLEMENTED, "NotImplemented") }
    }

    /// The call that a real S3 would have answered, and this one cannot.
    pub fn unsupported(&self) -> Option<String> {
        self.lacks.as_ref().map(|feature| format!("S3's {feature}"))
    }

    pub fn with(mut self, name: &str, value: impl ToString) -> Response {
        self.headers.push((name.into(), value.to_string()));
        self
    }

    pub fn write(&self, is_for_head: bool, output: &mut Vec<u8>) {
        let headers = self.headers.iter().map(|(name, value)| format!("{name}: {value}\r\n"));
        let (status, headers, length) = (self.status, String::from_iter(headers), self.body.len());
        let reason = if status < 300 { "OK" } else { "Error" };
        write!(output, "HTTP/1.1 {status} {reason}\r\n{headers}Content-Length: {length}\r\n\r\n")
            .expect("a vector takes anything");
        if !is_for_head {
            output.extend_from_slice(&self.body);
        }
    }
}
