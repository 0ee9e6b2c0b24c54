//! Hashes a log line without the parts that vary, so that it stands for the place that logged it.

use std::fmt::{Arguments, Write};

/// Later words tend to be lists and quoted data, which would give one place many shapes.
const WORDS_MAX: u32 = 6;

/// The hash of a line's first few words that have no digits.
pub(super) fn line_shape(line: Arguments<'_>) -> u64 {
    let mut shape = Shape::default();
    // The writer fails on purpose once it has enough, which spares formatting the rest.
    let _ = shape.write_fmt(line).and_then(|()| shape.write_char(' '));
    shape.hash
}

#[derive(Default)]
struct Shape {
    hash: u64,
    words: u32,
    /// The word being read: its hash, and whether it has a digit.
    word: Option<(u64, bool)>,
}

impl Write for Shape {
    fn write_str(&mut self, text: &str) -> std::fmt::Result {
        for byte in text.bytes() {
            if self.words == WORDS_MAX {
                return Err(std::fmt::Error);
            }
            if !byte.is_ascii_whitespace() {
                let (hash, has_digit) = self.word.get_or_insert_default();
                *hash = hash.wrapping_mul(131).wrapping_add(byte.into());
                *has_digit |= byte.is_ascii_digit();
            } else if let Some((hash, false)) = self.word.take() {
                (self.hash, self.words) = (crate::luck::mix(self.hash, hash), self.words + 1);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::line_shape;

    #[test]
    fn lines_from_one_place_have_one_shape() {
        let shape = |line: &str| line_shape(format_args!("{line}"));
        let elected = shape("12:00:01.5 8e9f became leader at term 2");
        assert_eq!(elected, shape("12:07:44.1 c3d1 became leader at term 117"));
        assert_ne!(elected, shape("12:00:01.5 8e9f became follower at term 2"));
    }
}
