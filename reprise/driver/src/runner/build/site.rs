//! Tells the places that can crash or loop in one function apart, in a way that outlasts edits elsewhere.

use super::enclosing::enclosing_function;

const LINES_MAX: usize = 12;
/// How the commonest expressions that can panic are written.
const CAN_PANIC: [&str; 4] = ["unwrap(", "expect(", "!(", "["];

/// A hash of the code at a line, and of how many like it come earlier in its function and its line.
pub fn site(source: &str, line: u32, column: usize) -> Option<u32> {
    let lines: Vec<&str> = source.lines().collect();
    let index = (line as usize).checked_sub(1).filter(|&index| index < lines.len())?;
    let (text, function) = (code(&lines[index..]), enclosing_function(source, line));
    let is_twin = |&earlier: &usize| {
        code(&lines[earlier..]) == text
            && enclosing_function(source, earlier as u32 + 1) == function
    };
    let twins = (0..index).filter(is_twin).count();
    let before: String = lines[index].chars().take(column.saturating_sub(1)).collect();
    let in_line: usize = CAN_PANIC.iter().map(|it| before.matches(it).count()).sum();
    Some((xxhash_rust::xxh3::xxh3_64(format!("{text} {twins} {in_line}").as_bytes()) >> 40) as u32)
}

/// The first line and those that close its parentheses, without comments or layout. A bare `loop`
/// goes by its first statement, so that it keeps its site when another is added or removed.
fn code(lines: &[&str]) -> String {
    let mut text = String::new();
    for line in lines.iter().take(LINES_MAX) {
        text.extend(line.split("//").next().unwrap_or_default().split_whitespace());
        if text.matches('(').count() <= text.matches(')').count() && !text.ends_with("loop{") {
            break;
        }
    }
    text.replace(",)", ")")
}

#[test]
fn each_place_has_a_site_of_its_own_which_other_edits_leave_alone() {
    let source = "fn open() {
    read().unwrap();
    read().unwrap();
    assert!(
        a,
    );
    assert!(
        b,
    );
    a.unwrap() + b.unwrap()
}";
    let places = [(2, 12), (3, 12), (4, 5), (7, 5), (10, 7), (10, 20)];
    let sites = places.map(|(line, column)| site(source, line, column).unwrap());
    assert_eq!(std::collections::BTreeSet::from(sites).len(), places.len());

    let edited = "fn other() {\n    read().unwrap();\n}\nfn open() {\n  log();\n  read().unwrap(); // Why.\n  assert!(b);\n}";
    assert_eq!([site(edited, 6, 10), site(edited, 7, 3)], [Some(sites[0]), Some(sites[3])]);
}
