//! Describes a message of Protocol Buffers without its schema, by the numbers of its fields.

use super::{describe_body, describe_bytes};
use prost::encoding::{WireType, decode_key, decode_varint};

/// Deeper messages are shown as bytes.
const DEPTH_MAX: usize = 4;

/// Such as `{1: "key", 2: {3: 17}}`. A message in another encoding is described as any body is.
pub fn describe(message: &[u8]) -> String {
    fields(message, DEPTH_MAX).unwrap_or_else(|| describe_body(message))
}

fn fields(mut rest: &[u8], depth: usize) -> Option<String> {
    let mut described = Vec::new();
    while !rest.is_empty() {
        let (number, kind) = decode_key(&mut rest).ok()?;
        let value = match kind {
            WireType::Varint => decode_varint(&mut rest).ok()?.to_string(),
            WireType::SixtyFourBit => {
                u64::from_le_bytes(rest.split_off(..8)?.try_into().ok()?).to_string()
            }
            WireType::ThirtyTwoBit => {
                u32::from_le_bytes(rest.split_off(..4)?.try_into().ok()?).to_string()
            }
            WireType::LengthDelimited => {
                let length = decode_varint(&mut rest).ok()?;
                text_or_message(rest.split_off(..length as usize)?, depth)
            }
            WireType::StartGroup | WireType::EndGroup => return None,
        };
        described.push(format!("{number}: {value}"));
    }
    Some(format!("{{{}}}", described.join(", ")))
}

/// The encoding does not say which it is. Most messages begin with a control character.
fn text_or_message(bytes: &[u8], depth: usize) -> String {
    let text = str::from_utf8(bytes).ok().filter(|text| !text.contains(char::is_control));
    let message = || fields(bytes, depth.checked_sub(1)?);
    text.map(|text| format!("{text:?}")).or_else(message).unwrap_or_else(|| describe_bytes(bytes))
}
