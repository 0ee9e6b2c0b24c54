//! Compose's files of variables: `.env`, and those in a service's `env_file`.

use super::variables::Variables;
use std::collections::BTreeMap;
use std::path::Path;

/// `known` come first where a value refers to a variable, and then the file's own earlier lines. In a
/// raw file, quotes, comments and dollar signs are part of a value.
pub fn read(
    path: &Path,
    known: &Variables,
    is_raw: bool,
) -> Result<BTreeMap<String, String>, String> {
    let text = std::fs::read_to_string(path).map_err(|error| error.to_string());
    text.and_then(|text| parse(&text, known, is_raw))
        .map_err(|problem| format!("cannot read {}: {problem}", path.display()))
}

fn parse(text: &str, known: &Variables, is_raw: bool) -> Result<BTreeMap<String, String>, String> {
    let (mut own, mut rest) = (BTreeMap::new(), text.trim_start_matches('\u{feff}').trim_start());
    while let Some(line) = rest.lines().next() {
        let number = 1 + text[..text.len() - rest.len()].matches('\n').count();
        let on_line = |problem: String| format!("line {number}: {problem}");
        let separator = line.find(|it| it == '=' || it == ':' && !is_raw);
        let name =
            match Vec::from_iter(line[..separator.unwrap_or(line.len())].split_whitespace())[..] {
                _ if line.starts_with('#') => None,
                [name] | ["export", name] => Some(name),
                _ => return Err(on_line("write it as NAME=value".into())),
            };
        let (value, after) = match (name, separator) {
            (Some(_), Some(at)) if is_raw => (Some(line[at + 1..].into()), &rest[line.len()..]),
            (Some(_), Some(at)) => {
                let (template, after) = split_value(&rest[at + 1..]).map_err(on_line)?;
                (Some(known.within_file(&own).fill(&template).map_err(on_line)?), after)
            }
            _ => (name.and_then(|it| known.get(it)).map(String::from), &rest[line.len()..]),
        };
        own.extend(name.map(String::from).zip(value));
        rest = after.trim_start();
    }
    Ok(own)
}

/// A value as a compose file would have it, before its variables are filled in, and what follows it.
fn split_value(text: &str) -> Result<(String, &str), String> {
    let text = text.trim_start_matches([' ', '\t']);
    let mut ahead = text.chars();
    let Some(quote @ ('"' | '\'')) = ahead.next() else {
        let (line, rest) = text.split_once('\n').unwrap_or((text, ""));
        return Ok((line.split(" #").next().unwrap_or(line).trim_end().into(), rest));
    };
    let mut value = String::new();
    loop {
        match ahead.next().ok_or("a quote is never closed; close it")? {
            '\\' => match ahead.next() {
                Some(it) if it == quote => value.push(it),
                Some(it)
                    if quote == '"'
                        && let Some(meant) = unescaped(it) =>
                {
                    value += meant
                }
                other => value.extend(['\\'].into_iter().chain(other)),
            },
            '"' if quote == '"' => return Ok((value, ahead.as_str())),
            '\'' if quote == '\'' => return Ok((value.replace('$', "$$"), ahead.as_str())),
            other => value.push(other),
        }
    }
}

fn unescaped(letter: char) -> Option<&'static str> {
    let meanings = ["\x07", "\x08", "\x0c", "\n", "\r", "\t", "\x0b", "\\", "$$"];
    r"abfnrtv\$".find(letter).map(|place| meanings[place])
}

/// The expected values are those that `docker compose config` prints.
#[test]
fn values_are_read_as_compose_does() {
    let known = Variables::from([("HOST", "db")]);
    for (text, value) in [
        ("A=${MODE:-always}", "always"),
        ("DB_HOST=n0\nA=tcp://$DB_HOST:5432", "tcp://n0:5432"),
        ("HOST=own\nA=$HOST", "db"),
        (r#"A={"a":"b"}"#, r#"{"a":"b"}"#),
        ("# it's: a note\r\n\r\nexport A = two words#kept # dropped\r\n", "two words#kept"),
        ("A: $UNSET.$$", ".$"),
        (r"A='$HOST \n \'' # note", r"$HOST \n '"),
        ("A=\"$HOST \\$HOST \\\"\\t\\q\\\\\nmore\"\nB=1", "db $HOST \"\t\\q\\\nmore"),
        (r"A=C:\new", r"C:\new"),
    ] {
        assert_eq!(parse(text, &known, false).unwrap()["A"], value, "{text}");
    }
    assert_eq!(parse("HOST\nUNSET", &known, false).unwrap(), [("HOST".into(), "db".into())].into());
    assert_eq!(parse("A=\"$HOST\" # all", &known, true).unwrap()["A"], "\"$HOST\" # all");
    for text in ["A=1\nB='open", "A=1\ntwo names=1", "A=1\nB=${UNSET:?why}"] {
        assert!(parse(text, &known, false).unwrap_err().starts_with("line 2"), "{text}");
    }
}
