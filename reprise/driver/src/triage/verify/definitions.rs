//! Lists the functions, constants and macros in Rust source, each with its tokens.

use super::deleted_check::Sources;
use super::guards::{Token, tokens_of};

pub(super) struct Definition {
    pub file: String,
    /// The type or trait that it belongs to.
    pub owner: Option<String>,
    pub name: String,
    pub is_public: bool,
    /// From its keyword to its end.
    pub tokens: Vec<Token>,
}

impl Definition {
    pub fn is_function(&self) -> bool {
        self.tokens[0].text == "fn"
    }

    pub fn has(&self, word: &str) -> bool {
        self.tokens.iter().any(|token| token.text == word)
    }

    /// Whether it is a method that takes `&self` or `self`, and so cannot change the system's state.
    pub fn only_reads_self(&self) -> bool {
        let parameters = self.tokens.iter().skip_while(|token| token.text != "(").skip(1);
        let mut words = parameters.map(|token| &*token.text).filter(|word| *word != "&");
        words.next() == Some("self")
    }

    pub fn crate_folder(&self) -> &str {
        self.file.rsplit_once("src/").map_or("", |(folder, _)| folder)
    }

    pub fn is_in_module(&self, module: &str) -> bool {
        self.file.trim_end_matches(".rs").split('/').any(|part| part == module)
    }
}

/// Those of every file, apart from its tests.
pub(super) fn definitions(sources: &Sources) -> Vec<Definition> {
    sources.iter().flat_map(|(file, text)| definitions_in(file, &tokens_of(text))).collect()
}

fn definitions_in(file: &str, tokens: &[Token]) -> Vec<Definition> {
    let mut found = Vec::new();
    // The latest `impl` or `trait`, and where it ends.
    let mut owner = (None, 0);
    let mut place = 0;
    while place < tokens.len() {
        let rest = &tokens[place..];
        let words = Vec::from_iter(rest.iter().take(5).map(|token| &*token.text));
        let name = match words[..] {
            ["#", "(", "test", ..] | ["#", "(", "cfg", "(", "test"] => {
                place += length_of_item(rest, "{");
                continue;
            }
            ["impl" | "trait", ..] => {
                owner = (owner_in(rest), place + length_of_item(rest, "{"));
                None
            }
            ["fn", name, ..] | ["macro_rules", "!", name, ..] if name != "(" => Some((name, "{")),
            ["const" | "static", name, ":", ..] if tokens[place.max(1) - 1].text != "<" => {
                Some((name, ";"))
            }
            _ => None,
        };
        let Some((name, last)) = name else {
            place += 1;
            continue;
        };
        let length = length_of_item(rest, last);
        let qualifiers = tokens[..place].iter().rev().take(4);
        let mut qualifiers = qualifiers.take_while(|token| !matches!(&*token.text, ";" | "{"));
        found.push(Definition {
            file: file.into(),
            owner: owner.0.clone().filter(|_| place < owner.1),
            name: name.into(),
            is_public: words[0] == "macro_rules" || qualifiers.any(|token| token.text == "pub"),
            tokens: rest[..length].to_vec(),
        });
        place += length;
    }
    found
}

/// How many tokens the first item has. It ends with a semicolon, or with the contents of its `last` token.
fn length_of_item(tokens: &[Token], last: &str) -> usize {
    let depth = tokens[0].depth;
    let is_last = |token: &Token| token.depth == depth && [last, ";"].contains(&&*token.text);
    let header = tokens.iter().position(is_last).map_or(tokens.len(), |end| end + 1);
    header + tokens[header..].iter().take_while(|token| token.depth > depth).count()
}

/// The trait that a header declares, or the type that it implements: the last name outside angle brackets.
fn owner_in(tokens: &[Token]) -> Option<String> {
    let (mut open, mut name) = (0, None);
    for pair in tokens.windows(2) {
        match &*pair[1].text {
            "{" | "where" => break,
            ":" if open == 0 && tokens[0].text == "trait" => break,
            "<" => open += 1,
            ">" if pair[0].text != "-" => open -= 1,
            word if open == 0 && word.starts_with(char::is_uppercase) => name = Some(word.into()),
            _ => {}
        }
    }
    name
}
