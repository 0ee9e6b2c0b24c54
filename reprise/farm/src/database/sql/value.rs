//! How values go into columns and come out again.

use crate::api::{FarmId, LeaseId};
use crate::database::Error;
use reprise_driver::runner::BuildId;
use reprise_plan::Seed;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// A parameter or a column. No column is ever null.
#[derive(Debug)]
pub enum Value {
    Int(i64),
    Text(String),
    Bytes(Vec<u8>),
    /// Only as the parameter of `= ANY($1)` or `EACH($1)`.
    Ints(Vec<i64>),
}

pub type Row = Vec<Value>;

macro_rules! values {
    ($($value:expr),* $(,)?) => { vec![$($crate::database::sql::Value::from($value)),*] };
}
pub(crate) use values;

/// A value that is stored as JSON.
pub struct Json<T>(pub T);

/// A value that is stored as compressed JSON.
pub struct Packed<T>(pub T);

/// A type that one column can hold.
pub trait Column: Sized {
    fn read(value: Value) -> Option<Self>;
}

macro_rules! integers {
    ($($type:ty: $write:expr, $read:expr;)*) => {$(
        impl From<$type> for Value {
            fn from(value: $type) -> Value {
                Value::Int($write(value))
            }
        }

        impl Column for $type {
            fn read(value: Value) -> Option<$type> {
                if let Value::Int(number) = value { Some($read(number)) } else { None }
            }
        }
    )*};
}

// A number that uses all 64 bits is stored as the signed one with the same bits.
integers! {
    i64: |it| it, |it| it;
    u64: u64::cast_signed, i64::cast_unsigned;
    u32: i64::from, |it| it as u32;
    usize: |it| it as i64, |it| it as usize;
    bool: i64::from, |it| it != 0;
    FarmId: |FarmId(it)| i64::from(it), |it| FarmId(it as u32);
    LeaseId: |LeaseId(it)| it as i64, |it| LeaseId(it as u64);
    Seed: |Seed(it)| it as i64, |it| Seed(it as u64);
}

impl From<&str> for Value {
    fn from(text: &str) -> Value {
        // PostgreSQL's text cannot hold a zero byte, and the whole transaction would fail.
        Value::Text(text.replace('\0', "\u{fffd}"))
    }
}

impl From<Vec<u8>> for Value {
    fn from(bytes: Vec<u8>) -> Value {
        Value::Bytes(bytes)
    }
}

impl From<Vec<i64>> for Value {
    fn from(numbers: Vec<i64>) -> Value {
        Value::Ints(numbers)
    }
}

impl<T: Serialize> From<Json<T>> for Value {
    fn from(Json(value): Json<T>) -> Value {
        Value::Text(serde_json::to_string(&value).expect("records are plain data"))
    }
}

impl<T: Serialize> From<Packed<T>> for Value {
    fn from(Packed(value): Packed<T>) -> Value {
        let json = serde_json::to_vec(&value).expect("records are plain data");
        Value::Bytes(zstd::bulk::compress(&json, 1).expect("memory suffices"))
    }
}

impl Column for String {
    fn read(value: Value) -> Option<String> {
        if let Value::Text(text) = value { Some(text) } else { None }
    }
}

impl Column for BuildId {
    fn read(value: Value) -> Option<BuildId> {
        String::read(value)?.parse().ok()
    }
}

impl Column for Vec<u8> {
    fn read(value: Value) -> Option<Vec<u8>> {
        if let Value::Bytes(bytes) = value { Some(bytes) } else { None }
    }
}

impl<T: DeserializeOwned> Column for Json<T> {
    fn read(value: Value) -> Option<Json<T>> {
        serde_json::from_str(&String::read(value)?).ok().map(Json)
    }
}

impl<T: DeserializeOwned> Column for Packed<T> {
    fn read(value: Value) -> Option<Packed<T>> {
        let json = zstd::decode_all(&Vec::read(value)?[..]).ok()?;
        serde_json::from_slice(&json).ok().map(Packed)
    }
}

/// A type that a row can be read as: one column, or a tuple of them.
pub trait Columns: Sized {
    fn read_row(row: Row) -> Result<Self, Error>;
}

fn next<T: Column>(row: &mut impl Iterator<Item = Value>) -> Result<T, Error> {
    let unreadable = || Error::Inconsistent(format!("unreadable {}", std::any::type_name::<T>()));
    row.next().and_then(T::read).ok_or_else(unreadable)
}

impl<T: Column> Columns for T {
    fn read_row(row: Row) -> Result<T, Error> {
        next(&mut row.into_iter())
    }
}

macro_rules! tuples {
    ($(($($name:ident)*))*) => {$(
        impl<$($name: Column),*> Columns for ($($name,)*) {
            fn read_row(row: Row) -> Result<Self, Error> {
                let mut row = row.into_iter();
                Ok(($(next::<$name>(&mut row)?,)*))
            }
        }
    )*};
}

tuples!((A B) (A B C) (A B C D) (A B C D E) (A B C D E F) (A B C D E F G));
