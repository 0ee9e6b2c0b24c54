//! The values that clients store. Each is a few words here, however long it is on the wire.

use std::fmt;

/// What a key holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Value {
    /// Nothing.
    Nil,
    /// A number, in canonical decimal.
    Integer(i64),
    /// `v` and the tag's eight hex digits, repeated or cut short to `length` bytes.
    Text {
        /// Random, so that nearly every write can be told from every other.
        tag: u32,
        /// In bytes.
        length: u32,
    },
}

/// The length from which text holds its whole tag.
pub const UNIQUE_BYTES: u32 = 9;

const PERIOD: usize = UNIQUE_BYTES as usize;
const HEX: [u8; 16] = *b"0123456789abcdef";

impl Value {
    /// Text with as much of `tag` as fits.
    pub fn text(tag: u32, length: u32) -> Value {
        let digits = length.saturating_sub(1).min(8);
        Value::Text { tag: tag & !u32::MAX.unbounded_shr(4 * digits), length }
    }

    /// Reads what [`Value::encode`] wrote. `None` means that no client wrote these bytes.
    pub fn parse(bytes: &[u8]) -> Option<Value> {
        if bytes.first().is_some_and(|&first| first != b'v') {
            return parse_integer(bytes).map(Value::Integer);
        }
        let mut tag = 0;
        for (place, &digit) in bytes.iter().skip(1).take(8).enumerate() {
            // By arithmetic, because a branch on random digits is seldom predicted.
            let nibble = (digit % 16 + digit / 64 * 9) % 16;
            tag |= u32::from(nibble) << (28 - 4 * place);
            if HEX[usize::from(nibble)] != digit {
                return None;
            }
        }
        let repeats = bytes.get(PERIOD..).is_none_or(|rest| bytes.starts_with(rest));
        repeats.then_some(Value::Text { tag, length: bytes.len() as u32 })
    }

    /// How many bytes [`Value::encode`] gives.
    pub fn encoded_length(self) -> usize {
        match self {
            Value::Nil => 0,
            Value::Integer(number) => {
                let digits = (number.unsigned_abs() | 1).ilog10() + 1;
                usize::from(number < 0) + digits as usize
            }
            Value::Text { length, .. } => length as usize,
        }
    }

    /// Appends its bytes.
    pub fn encode(self, into: &mut Vec<u8>) {
        match self {
            Value::Nil => unreachable!("nil is the absence of a value"),
            Value::Integer(number) => push_integer(number, into),
            Value::Text { tag, length } => {
                let (start, length) = (into.len(), length as usize);
                into.extend(period(tag));
                while into.len() < start + length {
                    into.extend_from_within(start..);
                }
                into.truncate(start + length);
            }
        }
    }

    /// The value that a multi-key write gives its `nth` key, if it gives this one to its first.
    pub fn for_key(self, nth: usize) -> Value {
        match self {
            Value::Text { tag, length } => Value::text(tag ^ (nth as u32) << 28, length),
            other => other,
        }
    }

    /// The number that arithmetic takes it for.
    pub fn number(self) -> Option<i64> {
        match self {
            Value::Nil => Some(0),
            Value::Integer(number) => Some(number),
            Value::Text { .. } => None,
        }
    }
}

fn period(tag: u32) -> [u8; PERIOD] {
    std::array::from_fn(|place| match place {
        0 => b'v',
        _ => HEX[(tag >> (32 - 4 * place)) as usize % 16],
    })
}

impl fmt::Display for Value {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Value::Nil => f.write_str("nil"),
            Value::Integer(number) => write!(f, "{number}"),
            Value::Text { length: 0, .. } => f.write_str("\"\""),
            Value::Text { tag, length } => {
                write!(f, "{}", period(tag)[..PERIOD.min(length as usize)].escape_ascii())
            }
        }
    }
}

/// Appends a number in decimal.
pub fn push_integer(number: i64, into: &mut Vec<u8>) {
    match number {
        0..10 => into.push(b'0' + number as u8),
        _ => into.extend_from_slice(itoa::Buffer::new().format(number).as_bytes()),
    }
}

/// Reads canonical decimal: no plus sign, no leading zero and no negative zero.
pub fn parse_integer(bytes: &[u8]) -> Option<i64> {
    let (sign, digits) = bytes.strip_prefix(b"-").map_or((1, bytes), |digits| (-1, digits));
    if digits.is_empty() || (digits[0] == b'0' && bytes.len() > 1) {
        return None;
    }
    digits.iter().try_fold(0i64, |number, &digit| {
        number.checked_mul(10)?.checked_add(sign * i64::from(char::from(digit).to_digit(10)?))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn spelled(value: Value) -> Vec<u8> {
        let mut bytes = Vec::new();
        value.encode(&mut bytes);
        bytes
    }

    #[test]
    fn every_value_is_read_back_as_itself() {
        let texts = (0..40).map(|length| Value::text(0x1234_abcd, length));
        for value in texts.chain([i64::MIN, -1, 0, 70, i64::MAX].map(Value::Integer)) {
            assert_eq!(Value::parse(&spelled(value)), Some(value));
        }
    }

    #[test]
    fn no_damaged_bit_goes_unnoticed() {
        let value = Value::text(0x1234_abcd, 30);
        for bit in 0..30 * 8 {
            let mut bytes = spelled(value);
            bytes[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(Value::parse(&bytes), None, "bit {bit}");
        }
    }
}
