//! Data directories that earlier versions wrote, from the archives of the server's tests.

use chainkv_core::NODES;
use std::collections::BTreeMap;
use std::process::Command;

/// Each node's files, from under `folder` in the archive.
pub fn unpack(archive: &str, folder: &str) -> [BTreeMap<String, Vec<u8>>; NODES] {
    std::array::from_fn(|node| unpack_folder(archive, &format!("{folder}/{node}")))
}

/// The files of one folder in the archive.
pub fn unpack_folder(archive: &str, folder: &str) -> BTreeMap<String, Vec<u8>> {
    let archive = format!("{}/../server/tests/fixtures/{archive}", env!("CARGO_MANIFEST_DIR"));
    let tar = |arguments: &[&str]| Command::new("tar").args(arguments).output().unwrap().stdout;
    let paths = String::from_utf8(tar(&["-tzf", &archive])).unwrap();
    let file = |path: &str| {
        let name = path.strip_prefix(&format!("{folder}/"))?;
        (!name.is_empty()).then(|| (name.into(), tar(&["-xzOf", &archive, path])))
    };
    paths.lines().filter_map(file).collect()
}
