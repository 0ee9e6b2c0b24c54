//! Makes a test build the package that it belongs to, with the features that it was compiled with.

use crate::runner::{DEFAULT_SYSTEM, Source, implies_system};
use crate::test::error::Error;
use std::fs;
use std::path::Path;

/// Fills in what a test in a simulation's own package has left open. `$REPRISE_PACKAGE` is for the
/// command line, and would make the tests of every package check one system.
pub fn complete(source: &Source) -> Result<Source, Error> {
    let mut source = source.clone();
    if source.system.is_none() && source.package.is_none() && implies_system(&source.directory) {
        source.system = Some(source.directory.join(DEFAULT_SYSTEM));
    }
    if source.system.is_some() {
        return Ok(source);
    }
    let Some((own, has_features)) = source.enclosing_simulation()? else { return Ok(source) };
    if *source.package.get_or_insert(own.clone()) == own
        && has_features
        && source.features.is_none()
    {
        let features = std::env::current_exe().ok().and_then(|it| features_of(&it, &own));
        source.features = Some(features.ok_or(Error::UnknownFeatures(own))?);
    }
    Ok(source)
}

/// Cargo tells a test nothing of its features, but records them for `deps/NAME-HASH` in
/// `.fingerprint/PACKAGE-HASH`.
fn features_of(test: &Path, package: &str) -> Option<Vec<String>> {
    let (_, hash) = test.file_name()?.to_str()?.rsplit_once('-')?;
    let folder = test.parent()?.with_file_name(".fingerprint").join(format!("{package}-{hash}"));
    let mut files = fs::read_dir(folder).ok()?.flatten().map(|file| file.path());
    let record = files.find(|file| file.extension().is_some_and(|it| it == "json"))?;
    let record: serde_json::Value = serde_json::from_slice(&fs::read(record).ok()?).ok()?;
    serde_json::from_str(record["features"].as_str()?).ok()
}

#[test]
fn cargo_still_records_the_features_of_a_test() {
    let test = std::env::current_exe().unwrap();
    assert_eq!(features_of(&test, env!("CARGO_PKG_NAME")), Some(Vec::new()));
}
