//! The `{word}`s in a system's file, which stand for a machine's identity or for a setting.

use super::PackError;
use super::file::{Group, SystemFile};
use reprise_host::NodeId;
use std::net::Ipv4Addr;

fn of_machine(id: NodeId, address: Option<Ipv4Addr>) -> [(&'static str, String); 4] {
    [
        ("index", id.0.to_string()),
        ("name", id.to_string()),
        ("address", address.map_or(braced("address"), |address| address.to_string())),
        ("loopback_address", format!("127.0.10.{}", id.0 + 1)),
    ]
}

/// Fills in a machine's own placeholders. Settings are left for each run to fill in, and so is an
/// address that is not given.
pub fn fill(
    text: &str,
    id: NodeId,
    address: Option<Ipv4Addr>,
    not_placeholders: &[String],
) -> String {
    let replace = |text: String, (word, value): (&str, String)| text.replace(&braced(word), &value);
    let is_meant = |(word, _): &(&str, String)| not_placeholders.iter().all(|it| it != word);
    of_machine(id, address).into_iter().filter(is_meant).fold(text.into(), replace)
}

/// Refuses a word in braces that nothing would fill in, since it is most likely misspelt.
pub fn check(file: &SystemFile) -> Result<(), PackError> {
    let commands = file.operator.iter().flat_map(|step| step.commands());
    let statuses =
        file.role.iter().flat_map(|it| &it.status).flatten().map(|it| ("status", false, it));
    for (key, takes_settings, text) in
        file.groups().chain(commands).flat_map(all_texts).chain(statuses)
    {
        let mut known = Vec::from(of_machine(NodeId(0), None).map(|(word, _)| word));
        known.extend(file.settings.keys().map(String::as_str).filter(|_| takes_settings));
        let is_literal = |word: &str| file.not_placeholders.iter().any(|it| it == word);
        if let Some(word) = words(text).find(|word| !known.contains(word) && !is_literal(word)) {
            let known = Vec::from_iter(known.into_iter().map(braced)).join(", ");
            return Err(PackError::Invalid(format!(
                "{{{word}}} in `{key}` is not a placeholder; there you can write {known}. If the \
                 braces are meant as they stand, put not_placeholders = [\"{word}\"] at the top of \
                 the file"
            )));
        }
    }
    Ok(())
}

/// The words in braces, wherever a table may have placeholders.
pub fn words_in(group: &Group) -> impl Iterator<Item = &str> {
    all_texts(group).flat_map(|(.., text)| words(text))
}

fn all_texts(group: &Group) -> impl Iterator<Item = (&'static str, bool, &String)> {
    [group].into_iter().chain(group.lifecycle()).flat_map(texts)
}

/// Each text in which placeholders are filled in, with its key and whether settings are too.
fn texts(group: &Group) -> impl Iterator<Item = (&'static str, bool, &String)> {
    let keys: [(_, _, Vec<_>); 18] = [
        ("program", false, group.program.iter().collect()),
        ("root", false, group.root.iter().collect()),
        ("image", false, group.image.iter().collect()),
        ("mounts", false, group.mounts.keys().chain(group.mounts.values()).collect()),
        ("volumes", false, group.volumes.iter().collect()),
        ("shared", false, group.shared.keys().chain(group.shared.values()).collect()),
        ("address", false, group.address.iter().collect()),
        ("user", false, group.user.iter().collect()),
        ("hostname", false, group.hostname.iter().collect()),
        ("aliases", false, group.aliases.iter().collect()),
        ("upgrades", false, group.upgrades.iter().collect()),
        ("directory", false, group.directory.iter().collect()),
        ("files", false, group.files.keys().chain(group.files.values()).collect()),
        ("text_files", false, group.text_files.keys().collect()),
        ("text_files", true, group.text_files.values().collect()),
        ("ready_check", false, group.ready_check.iter().collect()),
        ("args", true, group.args.iter().collect()),
        ("env", true, group.env.values().collect()),
    ];
    keys.into_iter().flat_map(|(key, takes_settings, texts)| {
        texts.into_iter().map(move |text| (key, takes_settings, text))
    })
}

/// The single words that stand in braces, apart from a shell's `${VARIABLE}`.
fn words(text: &str) -> impl Iterator<Item = &str> {
    text.match_indices('{').filter(|&(at, _)| !text[..at].ends_with('$')).filter_map(|(at, _)| {
        let (word, _) = text[at + 1..].split_once('}')?;
        let is_word = word.starts_with(|first: char| first.is_ascii_alphabetic())
            && word.chars().all(|it| it.is_ascii_alphanumeric() || "_-".contains(it));
        is_word.then_some(word)
    })
}

fn braced(word: &str) -> String {
    format!("{{{word}}}")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn problem(top: &str, node: &str) -> Option<String> {
        let setting = "settings.size = { default = 1, range = [1, 2] }";
        let text = format!("{top}\n{setting}\n[[node]]\nprogram = 'server'\n{node}");
        check(&toml::from_str(&text).unwrap()).err().map(|error| error.to_string())
    }

    #[test]
    fn a_misspelt_placeholder_is_refused_with_the_right_spellings() {
        for node in [
            "args = ['{adress}:80']",
            r#"env.A = '{"host":"{adress}"}'"#,
            "text_files.conf = '{name} {adress}'",
            "files.conf = '{adress}.conf'",
        ] {
            let problem = problem("", node).expect(node);
            assert!(problem.contains("{adress} in") && problem.contains("{address}"), "{problem}");
        }
    }

    #[test]
    fn a_setting_is_refused_where_no_run_would_fill_it_in() {
        assert_eq!(problem("", "args = ['{size}']"), None);
        assert!(problem("", "directory = '/{size}'").unwrap().contains("{size} in `directory`"));
    }

    #[test]
    fn json_shell_and_patterns_keep_their_braces() {
        for text in [r#"{"a":{"id":{index}}}"#, "{}", "${HOME}", "{a,b}", "{ exit; }", "x{3}", "{"]
        {
            assert_eq!(problem("", &format!("args = ['{text}']")), None);
        }
        assert_eq!(fill(r#"{"a":{"id":{index}}}"#, NodeId(2), None, &[]), r#"{"a":{"id":2}}"#);
    }

    #[test]
    fn the_error_says_how_to_keep_a_word_in_braces() {
        let (node, remedy) = ("args = ['{print}']", r#"not_placeholders = ["print"]"#);
        assert!(problem("", node).unwrap().contains(remedy));
        assert_eq!(problem(remedy, node), None);
    }
}
