//! Workers, clients and coordinators must be of one version. Another may word a symptom differently,
//! or leave out part of a request, and so give a wrong verdict.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Raise the last number with any change to the messages, or to what they mean.
const TEXT: &str = concat!("reprise/", env!("CARGO_PKG_VERSION"), "+9");
/// The `User-Agent` of the versions that did not say which they were. It is their HTTP library's,
/// which other tools use too, so it is refused only for the requests that lead to a verdict.
const UNVERSIONED: &str = "ureq/";
const FOR_VERDICTS: [(&str, &str); 3] =
    [("POST", "/exchange"), ("POST", "/campaigns"), ("GET", "/export")];

/// This program's version. Requests have it as their `User-Agent`. A message that has it as a field
/// cannot be read by another version.
#[derive(Clone, Copy, Debug, Default)]
pub struct Version;

impl Version {
    pub(crate) const USER_AGENT: &str = TEXT;

    /// Refuses another version of reprise, but no other tool, such as `curl`.
    pub(crate) fn check(user_agent: &str, method: &str, path: &str) -> Result<(), String> {
        let is_for_verdict = FOR_VERDICTS.iter().any(|it| method == it.0 && path.ends_with(it.1));
        let other = match user_agent {
            _ if user_agent.starts_with(UNVERSIONED) && is_for_verdict => "an earlier version",
            _ if user_agent.starts_with("reprise/") && user_agent != TEXT => user_agent,
            _ => return Ok(()),
        };
        Err(format!("it runs {TEXT}, and this program is {other}; install the farm's version"))
    }
}

impl Serialize for Version {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_str(TEXT)
    }
}

impl<'de> Deserialize<'de> for Version {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Version, D::Error> {
        match String::deserialize(from)? {
            other if other == TEXT => Ok(Version),
            other => Err(serde::de::Error::custom(format!("it is from {other}, not {TEXT}"))),
        }
    }
}

#[test]
fn an_answer_of_another_version_cannot_be_read() {
    let read = |text: &str| serde_json::from_str::<crate::api::ExchangeReply>(text).is_ok();
    let own = serde_json::to_string(&crate::api::ExchangeReply::default()).unwrap();
    assert!(read(&own) && !read(&own.replace(TEXT, "reprise/9")));
    assert!(!read(&own.replace("version", "other")));
}
