//! Stores pairs of rising addresses by their differences, which are small and compress well.

use serde::{Deserialize, Deserializer, Serializer};

pub fn serialize<S: Serializer>(pairs: &[(u32, u32)], serializer: S) -> Result<S::Ok, S::Error> {
    let mut last = (0, 0);
    serializer.collect_seq(pairs.iter().map(|&pair| {
        let earlier = std::mem::replace(&mut last, pair);
        (pair.0.wrapping_sub(earlier.0) as i32, pair.1.wrapping_sub(earlier.1) as i32)
    }))
}

pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Vec<(u32, u32)>, D::Error> {
    let mut last = (0_u32, 0_u32);
    let add = |(first, second): (i32, i32)| {
        last = (last.0.wrapping_add_signed(first), last.1.wrapping_add_signed(second));
        last
    };
    Ok(Vec::deserialize(deserializer)?.into_iter().map(add).collect())
}
