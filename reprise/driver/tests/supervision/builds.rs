//! Build IDs, patches and the cache.

use super::*;
use reprise_driver::runner::{BuildError, Mode, RunError};
use std::fs;

#[test]
fn the_same_code_in_another_directory_has_the_same_id() {
    let optimised = |patches| cache().make(&Source { mode: Mode::Optimised, ..source(patches) });
    assert_eq!(optimised(&["notes-only"]).unwrap().id(), optimised(&[]).unwrap().id());
}

#[test]
fn a_patch_changes_the_id_and_leaves_the_tree_alone() {
    assert_ne!(UNSAFE.id(), TESTBED.id());
    assert_eq!(cache().make(&source(&[])).unwrap().id(), TESTBED.id());
}

#[test]
fn a_patch_that_does_not_apply_is_named() {
    let error = cache().make(&source(&["notes-only", "notes-only"])).unwrap_err();
    assert!(matches!(error, BuildError::Patch { .. }));
    assert!(error.to_string().contains("notes-only.patch does not apply"), "{error}");
}

#[test]
fn a_package_that_is_no_simulation_is_refused() {
    let source = Source { package: Some("reprise-plan".into()), ..source(&[]) };
    assert!(cache().make(&source).unwrap_err().to_string().contains("must depend on `reprise`"));
}

#[test]
fn a_build_is_found_by_a_prefix_of_its_id() {
    assert_eq!(cache().find(TESTBED.id().short()).unwrap().path(), TESTBED.path());
    assert!(matches!(cache().find(&"0".repeat(32)), Err(BuildError::Unknown { .. })));
    assert!(matches!(cache().find("latest"), Err(BuildError::Malformed(_))));
}

#[test]
fn a_damaged_build_is_refused_until_it_is_replaced() {
    let state = tempfile::tempdir().unwrap();
    let cache = BuildCache::new(state.path());
    let build = cache.import(TESTBED.path()).unwrap();
    let mut bytes = fs::read(build.path()).unwrap();
    bytes[100_000] ^= 1;
    fs::write(build.path(), bytes).unwrap();
    assert!(matches!(cache.find(build.id().short()), Err(BuildError::Damaged { .. })));

    let as_it_is = cache.import(build.path()).unwrap();
    assert_ne!(as_it_is.id(), build.id());
    cache.import(TESTBED.path()).unwrap();
    assert_eq!(cache.find(build.id().short()).unwrap().id(), TESTBED.id());
}

#[test]
fn a_program_that_is_no_build_is_an_error_and_not_a_crash() {
    let state = tempfile::tempdir().unwrap();
    let build = BuildCache::new(state.path()).import(Path::new("/bin/true")).unwrap();
    let result = Runner::new(&build).check(&Input::seed(Seed(1), None));
    assert!(matches!(result, Err(RunError::Process(_))), "{result:?}");
}

#[test]
fn a_build_that_has_lost_its_permissions_runs_again() {
    let state = tempfile::tempdir().unwrap();
    let cache = BuildCache::new(state.path());
    let build = cache.import(Path::new("/bin/true")).unwrap();
    let unpacked = std::os::unix::fs::PermissionsExt::from_mode(0o644);
    fs::set_permissions(build.path(), unpacked).unwrap();
    assert_eq!(tree::printed(&cache.find(build.id().short()).unwrap()), "");
}
