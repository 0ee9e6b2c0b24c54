//! The workflow for CI. A package of handlers and a service differ only in its first steps.

use super::{Origin, escaped, relative, write};
use crate::show::{note, quoted};
use anyhow::Result;
use std::path::Path;

/// It belongs at the root of the workspace or the repository.
const FILE: &str = ".github/workflows/simulation.yml";
const TEMPLATE: &str = include_str!("../../../template/workflow.yml");
const PACKAGE_STEPS: &str = include_str!("../../../template/package-steps.yml");
const SERVICE_STEPS: &str = include_str!("../../../template/service/steps.yml");

pub fn write_for_package(package: &Path, root: &Path) -> Result<()> {
    write_with(PACKAGE_STEPS, package, root)
}

pub(super) fn write_for_service(folder: &Path, root: &Path, origin: Option<&Origin>) -> Result<()> {
    let source = match origin {
        Some(Origin::Commit(commit)) => {
            format!("--git {} --rev {} reprise-cli", quoted(commit.repository.as_ref()), commit.id)
        }
        Some(Origin::Checkout(checkout)) if checkout.starts_with(root) => {
            format!("--path {}", quoted(&relative(&checkout.join("reprise/cli"), folder)))
        }
        _ => {
            note(format_args!("note: in {FILE}, replace URL with where CI can fetch reprise"));
            "--git URL reprise-cli".into()
        }
    };
    write_with(&SERVICE_STEPS.replace("{source}", &source), folder, root)
}

fn write_with(first_steps: &str, folder: &Path, root: &Path) -> Result<()> {
    if root.join(FILE).exists() {
        note(format_args!("note: {FILE} exists, and is left as it is"));
        return Ok(());
    }
    let text = TEMPLATE.replace("{package}", &escaped(&relative(folder, root)));
    write(&root.join(FILE), text.replacen("      # {first steps}\n", first_steps, 1))
}
