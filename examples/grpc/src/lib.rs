//! The service's one message, and its generated client and server.

/// A key and its value. An empty value is a missing key.
#[derive(Clone, prost::Message)]
pub struct Entry {
    #[prost(string, tag = "1")]
    pub key: String,
    #[prost(string, tag = "2")]
    pub value: String,
}

include!(concat!(env!("OUT_DIR"), "/example.Store.rs"));
