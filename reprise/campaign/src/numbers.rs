//! Numbers as a report writes them, in a terminal or on a page.

/// `1234567` as `1,234,567`.
pub fn grouped(number: u64) -> String {
    match number {
        ..1000 => number.to_string(),
        _ => format!("{},{:03}", grouped(number / 1000), number % 1000),
    }
}

/// `1234567` as `1.23M`.
pub fn abridged(number: u64) -> String {
    let units = [(12, 'T'), (9, 'G'), (6, 'M'), (3, 'k')];
    match units.into_iter().find(|&(zeros, _)| number >= 10u64.pow(zeros)) {
        None => number.to_string(),
        Some((zeros, unit)) => {
            let places = (zeros + 2).saturating_sub(number.ilog10()) as usize;
            format!("{:.places$}{unit}", number as f64 / 10u64.pow(zeros) as f64)
        }
    }
}

/// `1 seed`, or `2 seeds`.
pub fn counted(number: u64, noun: &str) -> String {
    format!("{} {noun}{}", grouped(number), if number == 1 { "" } else { "s" })
}

/// A share from 0 to 1, which is never rounded to look like none or all.
pub fn percent(share: f64) -> String {
    match share * 100.0 {
        0.0 => "0%".into(),
        percent @ ..0.01 => format!("{percent:.4}%"),
        percent @ ..1.0 => format!("{percent:.2}%"),
        percent @ ..10.0 => format!("{percent:.1}%"),
        percent => format!("{}%", percent.floor()),
    }
}

/// Lines in order, such as `3-5, 9`, with this dash.
pub fn ranges(lines: &[u32], dash: char) -> String {
    let range = |run: &[u32]| match run {
        [first, .., last] => format!("{first}{dash}{last}"),
        _ => run[0].to_string(),
    };
    Vec::from_iter(lines.chunk_by(|line, next| line.checked_add(1) == Some(*next)).map(range))
        .join(", ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rare_thing_does_not_look_like_never_nor_a_common_one_like_always() {
        let shown = [0.0, 0.000_01, 0.004, 0.9999, 1.0].map(percent);
        assert_eq!(shown, ["0%", "0.0010%", "0.40%", "99%", "100%"]);
    }

    #[test]
    fn a_total_keeps_three_digits() {
        assert_eq!([999, 1_234, 56_789_000].map(abridged), ["999", "1.23k", "56.8M"]);
    }

    #[test]
    fn thousands_are_set_apart() {
        assert_eq!([999, 1_000, 20_003_040].map(grouped), ["999", "1,000", "20,003,040"]);
    }
}
