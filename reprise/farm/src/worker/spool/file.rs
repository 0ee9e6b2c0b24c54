//! The format of a spool's files.

use crate::api::{End, FailureName, Key, Piece};
use reprise_campaign::recheck::OldRecheck;
use reprise_driver::runner::BuildId;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

const VERSION: u64 = 4;
/// A file ends with this field, which covers all that comes before it.
const CHECKSUM: &str = r#","checksum":"#;

/// What a file holds: one piece, or several if an earlier version wrote it.
#[derive(Serialize, Deserialize)]
pub struct Contents {
    version: u64,
    /// Of the worker process that had the leases.
    pub key: Key,
    pub pieces: Vec<Piece>,
    pub names: Vec<FailureName>,
}

impl Contents {
    pub fn new(key: Key, pieces: Vec<Piece>, names: Vec<FailureName>) -> Contents {
        Contents { version: VERSION, key, pieces, names }
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut text = serde_json::to_vec(self).expect("pieces are plain data");
        text.pop();
        text.extend(ending(&text).as_bytes());
        text
    }

    pub fn decode(text: &[u8]) -> Result<Contents, String> {
        let damaged = |error| format!("it is damaged, or is of another version: {error}");
        let json: Value = serde_json::from_slice(text).map_err(damaged)?;
        let (body, end) = text.split_at(text.len().saturating_sub(ending(&[]).len()));
        let is_whole = end == ending(body).as_bytes();
        match json["version"].as_u64() {
            // The first version had only a key and pieces.
            None if json.as_object().is_some_and(|it| it.len() == 2) => {
                upgrade(json).map_err(damaged)
            }
            Some(2) if is_whole => upgrade(json).map_err(damaged),
            Some(3 | VERSION) if is_whole => serde_json::from_slice(text).map_err(damaged),
            None | Some(2..=VERSION) => Err("it is damaged: its checksum is wrong".into()),
            Some(other) => Err(format!("its version is {other}, and this program's is {VERSION}")),
        }
    }
}

fn ending(body: &[u8]) -> String {
    format!("{CHECKSUM}\"{}\"}}", blake3::hash(body))
}

/// Versions 1 and 2 kept all that a worker had not had acknowledged. Its results are still wanted,
/// but the upgrade of the database has closed its leases.
fn upgrade(mut json: Value) -> serde_json::Result<Contents> {
    let mut pieces = Vec::new();
    for mut old in Vec::<serde_json::Map<_, _>>::deserialize(json["pieces"].take())? {
        old.insert("id".into(), json!(0));
        let rechecks = old.get_mut("batch").and_then(|it| it.get_mut("rechecks"));
        let rechecks = rechecks.map_or(json!([]), |it| std::mem::replace(it, json!([])));
        let mut piece: Piece = serde_json::from_str(&Value::Object(old).to_string())?;
        for recheck in serde_json::from_str::<Vec<OldRecheck>>(&rechecks.to_string())? {
            // The build matters only to one that passed, which is made again.
            let recheck = recheck.upgrade(&BuildId::of(&[]), None);
            piece.batch.rechecks.extend((!recheck.remaining.is_empty()).then_some(recheck));
        }
        piece.end.take_if(|end| !matches!(end, End::Repeated(_)));
        if piece.matters_if_late() {
            pieces.push(piece);
        }
    }
    let names = pieces.iter().flat_map(|it| it.failure_names(|_| false)).collect();
    Ok(Contents::new(Key::deserialize(&json["key"])?, pieces, names))
}

#[test]
fn a_change_of_any_bit_is_noticed() {
    let mut piece = Piece::new(crate::api::LeaseId(1));
    piece.batch.checked.insert(8..9);
    let text = Contents::new(Key::random(), vec![piece], Vec::new()).encode();
    assert!(Contents::decode(&text).is_ok());
    for bit in 0..8 * text.len() {
        let mut damaged = text.clone();
        damaged[bit / 8] ^= 1 << (bit % 8);
        assert!(Contents::decode(&damaged).is_err(), "{}", String::from_utf8_lossy(&damaged));
    }
}
