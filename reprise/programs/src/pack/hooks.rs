//! Finds the hooks for a tester that a build's files hold, and that nothing would act on.

use crate::description::{Description, Trial};
use crate::unused::UnusedInput;
use memchr::memmem;
use std::collections::BTreeSet;

/// Signs of an SDK that says nothing until it is first called, with its language.
const SILENT_SDKS: [(&str, &str); 2] =
    [("linkme_ANTITHESIS_CATALOG", "Rust"), ("com/antithesis/sdk/Assert", "Java")];

/// `files` are the contents of all that the build holds.
pub fn unused_hooks(description: &Description, files: &[&[u8]]) -> Vec<UnusedInput> {
    let arguments = description.machines.iter().flat_map(|machine| &machine.arguments);
    let texts = Vec::from_iter(files.iter().copied().chain(arguments.map(String::as_bytes)));
    let is_mentioned = |sign: &str| {
        let finder = memmem::Finder::new(sign);
        texts.iter().any(|text| finder.find(text).is_some())
    };

    let mut unused = Vec::new();
    // Put together here, so that reprise's own programs do not hold the mark.
    if is_mentioned(&format!("\0{}\0", reprise_host::BUGGIFY_MARK)) {
        let reason = "it is compiled out; build with `--features reprise-host/simulation`, or for \
                      C with `-DREPRISE_HOOKS`";
        unused.push(UnusedInput::new("buggify!", reason));
    }
    if description.must_reach.is_none() {
        let silent = SILENT_SDKS.iter().filter(|(sign, _)| is_mentioned(sign));
        let silent = silent.map(|&(_, language)| language);
        unused.extend(unlisted_languages(&description.trial, silent).into_iter().map(|language| {
            let reason = "their SDK has not listed them, so one that is never reached would pass; \
                          give it its catalog, or list their messages as `must_reach = [...]`";
            UnusedInput::new(format!("{language} assertions"), reason)
        }));
    }
    unused
}

/// The languages whose SDK has declared no assertion on some machine, or at all.
fn unlisted_languages<'a>(
    trial: &'a Trial,
    installed: impl Iterator<Item = &'a str>,
) -> BTreeSet<&'a str> {
    let has_listed = |name: &str| trial.listing_sdks.iter().any(|(_, language)| language == name);
    let started = trial.sdks.difference(&trial.listing_sdks).map(|(_, language)| &**language);
    started.chain(installed.filter(|language| !has_listed(language))).collect()
}
