//! Names the function around a line of Rust, such as `Log::open`.
//!
//! A build's line tables give a function's path only if it was not inlined, and call every closure
//! the same. The source gives one name however it was compiled.
//!
//! `syn` is given only the headers of the blocks around the line. Whole files would hide what is
//! inside macros, and it recurses, so a farm's user could overflow a worker's stack with one.

use proc_macro2::{Delimiter, Group, Spacing, TokenStream, TokenTree};
use syn::{Item, Type};

/// Longer headers are not parsed.
const HEADER_TOKENS_MAX: usize = 100;

/// The innermost `fn` around this line, after the types, traits and modules that it is in.
pub fn enclosing_function(source: &str, line: u32) -> Option<String> {
    let items: Vec<_> = headers(source, line).iter().filter_map(|it| declared(it)).collect();
    let innermost = items.iter().rposition(|item| item.is_function)?;
    let names: Vec<_> = items[..=innermost].iter().map(|item| item.name.as_str()).collect();
    Some(names.join("::"))
}

/// The first line of the outermost loop around this line, within its function. Which of the loops
/// inside that one a run is stopped in is a matter of chance.
pub fn enclosing_loop(source: &str, line: u32) -> Option<u32> {
    let headers = headers(source, line);
    let function = headers.iter().rposition(|it| declared(it).is_some_and(|it| it.is_function));
    let mut tokens = headers[function.map_or(0, |index| index + 1)..].iter().flatten();
    let keyword = tokens.find(|token| is_any(token, &["loop", "while", "for"]))?;
    Some(keyword.span().start().line as u32)
}

/// For each pair of brackets around a line, outermost first, the tokens of its statement that lead
/// up to it. A line in a block's header counts as in the block.
fn headers(source: &str, line: u32) -> Vec<Vec<TokenTree>> {
    // Otherwise the thread keeps every source that it has ever read.
    proc_macro2::extra::invalidate_current_thread_spans();
    let (mut headers, mut header) = (Vec::<Vec<TokenTree>>::new(), Vec::new());
    let mut tokens = source.parse::<TokenStream>().unwrap_or_default().into_iter().peekable();
    while let Some(token) = tokens.next() {
        if header.first().unwrap_or(&token).span().start().line > line as usize {
            break;
        }
        let last_line = token.span().end().line;
        let is_pattern = tokens.peek().is_some_and(|next| match next {
            TokenTree::Punct(punct) => punct.as_char() == '=' && punct.spacing() == Spacing::Alone,
            next => is_any(next, &["in"]),
        });
        match &token {
            TokenTree::Group(group) if group.delimiter() == Delimiter::Brace && !is_pattern => {
                let header = std::mem::take(&mut header);
                if last_line >= line as usize {
                    headers.push(header);
                    tokens = group.stream().into_iter().peekable();
                }
            }
            TokenTree::Group(group)
                if (group.span().start().line + 1..last_line).contains(&(line as usize))
                    && !header.iter().any(|it| is_any(it, &["fn"])) =>
            {
                headers.push(std::mem::take(&mut header));
                tokens = group.stream().into_iter().peekable();
            }
            TokenTree::Punct(punct) if punct.as_char() == ';' => header.clear(),
            _ => header.push(token),
        }
    }
    headers
}

struct Declared {
    name: String,
    is_function: bool,
}

/// The item that a block's header declares.
fn declared(header: &[TokenTree]) -> Option<Declared> {
    let start = header.iter().position(|it| is_any(it, &["fn", "impl", "trait", "mod"]))?;
    let is_function = is_any(&header[start], &["fn"]);
    let name = match header.get(start + 1)? {
        _ if is_any(&header[start], &["impl"]) => implemented_type(&header[start..])?,
        TokenTree::Ident(name) => name.to_string(),
        _ => return None,
    };
    Some(Declared { name, is_function })
}

fn implemented_type(header: &[TokenTree]) -> Option<String> {
    let emptied = header.iter().take(HEADER_TOKENS_MAX).map(|token| match token {
        TokenTree::Group(_) => Group::new(Delimiter::Parenthesis, TokenStream::new()).into(),
        token => token.clone(),
    });
    let body = Group::new(Delimiter::Brace, TokenStream::new()).into();
    let Item::Impl(item) = syn::parse2(emptied.chain([body]).collect()).ok()? else { return None };
    let mut implemented = *item.self_ty;
    while let Type::Reference(reference) = implemented {
        implemented = *reference.elem;
    }
    let Type::Path(path) = implemented else { return None };
    Some(path.path.segments.last()?.ident.to_string())
}

fn is_any(token: &TokenTree, keywords: &[&str]) -> bool {
    matches!(token, TokenTree::Ident(word) if keywords.iter().any(|keyword| word == keyword))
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
            let source = format!("{above}\n{header}\n    allocate();\n}}");
            let line = source.lines().count() as u32 - 1;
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

#[test]
fn layout_macros_and_depth_do_not_change_a_name() {
    let source = "mod log { impl Log { wrap! {
fn open() { let text = \"
fn innocent() {\";
spawn(
|| for Page { page } in pages {
read(page);
},
);
} } } }";
    assert_eq!(enclosing_function(source, 6).as_deref(), Some("log::Log::open"));
    assert_eq!(enclosing_loop(source, 6), Some(5));

    let deep = format!("fn deep() {}\nread();\n{}", "{".repeat(100_000), "}".repeat(100_000));
    assert_eq!(enclosing_function(&deep, 2).as_deref(), Some("deep"));
}
