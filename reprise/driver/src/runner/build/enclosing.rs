//! Names the function around a line of Rust, such as `Log::open`.
//!
//! A build's line tables give a function's path only if it was not inlined, and call every closure
//! the same. The source gives one name however it was compiled. It is read by its indentation.

/// The innermost `fn` around this line, after the type, trait or module that it is in.
pub fn enclosing_function(source: &str, line: u32) -> Option<String> {
    let lines: Vec<&str> = source.lines().take(line as usize).collect();
    let (mut depth, mut names) = (usize::MAX, Vec::new());
    for (above, line) in lines.into_iter().rev().enumerate() {
        let indentation = line.len() - line.trim_start().len();
        let text = after_attributes(line);
        // A header may go on in lines that start with `)`, `{` or `where`.
        let is_start = text.starts_with(char::is_alphabetic) && !text.starts_with("where");
        if (is_start || above > 0 && text == "}") && indentation < depth {
            depth = indentation;
            // An item that ends on an earlier line is not around this one.
            let has_ended = above > 0 && is_whole_item(text);
            let is_wanted =
                |&(keyword, _): &_| !has_ended && (keyword == "fn" || !names.is_empty());
            names.extend(declared(text).filter(is_wanted));
        }
    }
    let names: Vec<_> = names.into_iter().rev().map(|(_, name)| name).collect();
    (!names.is_empty()).then(|| names.join("::"))
}

/// The first line of the outermost loop around this line, within its function. Which of the loops
/// inside that one a run is stopped in is a matter of chance.
pub fn enclosing_loop(source: &str, line: u32) -> Option<u32> {
    let lines: Vec<&str> = source.lines().take(line as usize).collect();
    let (mut depth, mut outermost) = (usize::MAX, None);
    for (index, line) in lines.into_iter().enumerate().rev() {
        let (indentation, text) = (line.len() - line.trim_start().len(), after_attributes(line));
        let goes_on = text.is_empty() || text.starts_with([')', '{', '}', '/']);
        if goes_on || indentation >= depth {
            continue;
        }
        if declared(text).is_some_and(|(keyword, _)| keyword == "fn") {
            break;
        }
        let code = text.split("//").next().unwrap_or_default().split('"').step_by(2);
        let mut words = code.flat_map(str::split_whitespace);
        if words.any(|word| ["loop", "while", "for"].contains(&word)) {
            outermost = Some(index as u32 + 1);
        }
        depth = indentation;
    }
    outermost
}

/// A line without the attributes and comments that it starts with.
fn after_attributes(line: &str) -> &str {
    let line = line.trim();
    let mut depth = 0;
    let closes = |letter: char| {
        depth += i32::from(letter == '[') - i32::from(letter == ']');
        letter == ']' && depth == 0
    };
    let rest = match line.get(..2) {
        Some("#[") => line.split_once(closes),
        Some("/*") => line.split_once("*/"),
        _ => None,
    };
    rest.map_or(line, |(_, rest)| after_attributes(rest))
}

fn is_whole_item(line: &str) -> bool {
    line.ends_with(['}', ';']) && line.matches('{').count() == line.matches('}').count()
}

/// The keyword and the name of the item that a line begins.
fn declared(line: &str) -> Option<(&'static str, String)> {
    let header = outside_angle_brackets(line.split('{').next()?);
    // The path in `pub(in a::b)` and the name in `extern "system"` can be any words.
    let header =
        header.strip_prefix("pub(").and_then(|it| it.split_once(')')).map_or(&*header, |it| it.1);
    let header: String = header.split('"').step_by(2).collect();
    let is_separator = |letter: char| !letter.is_alphanumeric() && letter != '_';
    let mut words = header.split(is_separator).filter(|word| !word.is_empty());
    let qualifiers = ["pub", "default", "const", "async", "unsafe", "extern"];
    let first = words.find(|word| !qualifiers.contains(word))?;
    let keyword = ["fn", "impl", "trait", "mod"].into_iter().find(|&it| it == first)?;
    let name = match keyword {
        "impl" => words.take_while(|&word| word != "where").last(),
        _ => words.next(),
    };
    Some((keyword, name?.into()))
}

/// Leaves out generic arguments.
pub(super) fn outside_angle_brackets(text: &str) -> String {
    let mut depth = 0;
    let is_outside = |&letter: &char| {
        depth += i32::from(letter == '<');
        let outside = depth <= 0;
        depth -= i32::from(letter == '>');
        outside
    };
    text.replace("->", "").chars().filter(is_outside).collect()
}

#[test]
fn methods_are_named_with_their_type_and_closures_with_their_function() {
    let source = "
impl<T: Fn() -> u8> Open for Log<T>
where
    T: Clone,
{
    pub(crate) fn open(
        path: &str,
    ) -> Log {
        paths.map(|path| {
            read(path).unwrap()
        })
    }
}
fn read_index() { todo!() }
static INDEX: Lazy<u8> = Lazy::new(|| todo!());";
    let names = [10, 14, 15].map(|line| enclosing_function(source, line));
    assert_eq!(names, [Some("Log::open".into()), Some("read_index".into()), None]);
}

#[test]
fn a_function_is_never_named_after_the_one_above_it() {
    for (header, name) in [
        ("#[inline(never)] fn load() {", Some("load")),
        ("#[cfg_attr(a, b = [1])] #[cold] /* Rare. */ pub fn load() {", Some("load")),
        ("pub(in crate::log) unsafe extern \"system\" fn load() {", Some("load")),
        ("$visibility fn $name() {", None),
    ] {
        for above in ["fn innocent() {}", "fn innocent() {\n}"] {
            let source = format!("{above}\n{header}\n    allocate();");
            let line = source.lines().count() as u32;
            assert_eq!(enclosing_function(&source, line).as_deref(), name, "{source}");
        }
    }
}

#[test]
fn a_line_is_in_the_outermost_loop_of_its_own_function() {
    let source = "impl Scan for Log {
    fn scan() {
        log(\"wait for it\");
        'outer: loop {
            // A comment.

            for page in pages {
                read(page);
            }
        }
        done();
        while a
            && b
        {
            wait();
        }
    }
}";
    let loops = [3, 4, 8, 11, 13, 15].map(|line| enclosing_loop(source, line));
    assert_eq!(loops, [None, Some(4), Some(4), None, Some(12), Some(12)]);
}
