//! Names the function around a line of Rust, such as `Log::open`.
//!
//! A build's line tables give a function's path only if it was not inlined, and call every closure
//! the same. The source gives one name however it was compiled. It is read by its indentation.

/// The innermost `fn` around this line, after the type, trait or module that it is in.
pub fn enclosing_function(source: &str, line: u32) -> Option<String> {
    let lines: Vec<&str> = source.lines().take(line as usize).collect();
    let (mut depth, mut names) = (usize::MAX, Vec::new());
    for line in lines.into_iter().rev() {
        let text = line.trim_start();
        let indentation = line.len() - text.len();
        // A header may go on in lines that start with `)`, `{` or `where`.
        let is_start = text.starts_with(char::is_alphabetic) && !text.starts_with("where");
        if is_start && indentation < depth {
            depth = indentation;
            names.extend(
                declared(text).filter(|&(keyword, _)| keyword == "fn" || !names.is_empty()),
            );
        }
    }
    let names: Vec<_> = names.into_iter().rev().map(|(_, name)| name).collect();
    (!names.is_empty()).then(|| names.join("::"))
}

/// The keyword and the name of the item that a line begins.
fn declared(line: &str) -> Option<(&'static str, String)> {
    let header = outside_angle_brackets(line.split('{').next()?);
    let is_separator = |letter: char| !letter.is_alphanumeric() && letter != '_';
    let mut words = header.split(is_separator).filter(|word| !word.is_empty());
    let qualifiers = ["pub", "crate", "super", "const", "async", "unsafe", "extern", "C"];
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
