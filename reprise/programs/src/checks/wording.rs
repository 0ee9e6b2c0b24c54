//! What the words of a line in a log say, whichever program printed it.

/// The first words of a line, which make a symptom that is the same in every run. It leaves out a
/// word with a digit in it, such as a time, an address or an ID, and a single word in quotes, which
/// is usually data.
pub fn shape(line: &str) -> String {
    const WORDS: usize = 12;
    let is_separator = |it: char| it.is_whitespace() || "\"'`,;=(){}[]<>|".contains(it);
    let is_quoted = |word: &&str| {
        let word = word.trim_end_matches([',', ':', '.', ';']);
        ['"', '\'', '`'].iter().any(|&quote| word.starts_with(quote) && word.ends_with(quote))
    };
    let unquoted = line.split(' ').filter(|word| !is_quoted(word));
    let words = unquoted
        .flat_map(|word| word.split(is_separator))
        .map(|word| word.trim_matches([':', '.']));
    let is_fixed = |word: &&str| {
        // Every run begins in January, and some programs put the month in each line.
        *word != "Jan"
            && word.contains(char::is_alphabetic)
            && !word.contains(|it: char| it.is_ascii_digit() || it.is_control() || it == '\u{fffd}')
    };
    words.filter(is_fixed).take(WORDS).collect::<Vec<_>>().join(" ")
}

/// Whether a line has the level of an error.
pub fn is_error(line: &str) -> bool {
    const LEVELS: [&str; 6] = ["ERROR", "FATAL", "PANIC", "CRITICAL", "SEVERE", "EMERG"];
    let is_level = |word: &str| {
        let name = word.trim_start_matches("level=").trim_matches(|it: char| !it.is_alphabetic());
        // In lower case it may be prose, unless it is set apart as in `[error]` or `error:`.
        let is_set_apart = word.starts_with("level=") || word.ends_with([':', ']']);
        LEVELS
            .iter()
            .any(|&level| name == level || is_set_apart && name.eq_ignore_ascii_case(level))
    };
    line.split_whitespace().any(is_level)
}

#[test]
fn last_words_that_differ_only_in_their_data_have_one_shape() {
    let first = shape("7:M 01 Jan 2025 00:00:09.120 # Unknown command 'SE' in log.12, can't go on");
    let second =
        shape("9:M 01 Jan 2025 00:00:11.003 # Unknown command 'x\u{fffd}' in log.3, can't go on");
    assert_eq!((&*first, &*second), ("Unknown command in can t go on", &*first));
}
