//! Tar archives, and the layers of an image. They are unpacked into a [`Tree`], never onto a disk.

use super::installed::directory_of;
use super::sparse::Sparse;
use reprise_linux::{Branch, Tree, from_bytes};
use std::error::Error;
use std::io::{self, Cursor, Read};
use tar::EntryType;

/// A layer removes a name by holding it with this before it.
const WHITEOUT: &str = ".wh.";
/// After that prefix, this stands for all that earlier layers put in the directory.
const EVERYTHING: &str = ".wh..opq";

pub type Problem = Box<dyn Error + Send + Sync>;

pub fn decompress(mut bytes: &'static [u8]) -> io::Result<&'static [u8]> {
    let mut plain = Vec::new();
    match bytes {
        [0x1f, 0x8b, ..] => {
            flate2::bufread::MultiGzDecoder::new(bytes).read_to_end(&mut plain)?;
        }
        _ if bytes.starts_with(&[0x28, 0xb5, 0x2f, 0xfd])
            || after_skippable_frame(bytes).is_some() =>
        {
            while !bytes.is_empty() {
                if let Some(rest) = after_skippable_frame(bytes) {
                    bytes = rest;
                    continue;
                }
                let frame = ruzstd::decoding::StreamingDecoder::new(&mut bytes);
                frame.map_err(io::Error::other)?.read_to_end(&mut plain)?;
            }
        }
        _ => return Ok(bytes),
    }
    Ok(plain.leak())
}

/// zstd lets other tools keep data of their own in such frames, as zstd:chunked does its index.
fn after_skippable_frame(bytes: &[u8]) -> Option<&[u8]> {
    let [0x50..=0x5f, 0x2a, 0x4d, 0x18, rest @ ..] = bytes else { return None };
    let (length, rest) = rest.split_first_chunk()?;
    rest.get(u32::from_le_bytes(*length) as usize..)
}

enum Member {
    Plain(Branch),
    /// A further name for what is at this path.
    HardLink(String),
    /// A device or a pipe.
    Special,
}

/// Applies an uncompressed archive to a tree.
pub fn apply(archive: &'static [u8], tree: &mut Tree) -> Result<(), Problem> {
    let mut members = Vec::new();
    for member in tar::Archive::new(Cursor::new(archive)).entries_with_seek()? {
        // The library's message would quote whatever bytes it took for a name.
        let mut member = member.or(Err("it is not a tar archive, or is damaged"))?;
        let sparse = Sparse::of(&mut member)?;
        let own_name = sparse.as_ref().and_then(|it| it.name.as_deref());
        let path = path_in_root(own_name.unwrap_or(&member.path_bytes()))?;
        let (directory, name) = path.rsplit_once('/').unwrap_or_default();
        // Whiteouts apply to the earlier layers only, wherever in this one they stand.
        match name.strip_prefix(WHITEOUT) {
            None => members.push((
                read(archive, &mut member, sparse).map_err(|it| format!("{path}: {it}"))?,
                path,
            )),
            Some(hidden) => {
                if let Some(Branch { children, .. }) = tree.get_mut(directory) {
                    if hidden == EVERYTHING {
                        children.clear()
                    } else {
                        drop(children.remove(hidden))
                    }
                }
            }
        }
    }
    for ((member, path), number) in members.into_iter().zip(0..) {
        let branch = match member {
            Member::Plain(branch) => branch,
            Member::HardLink(target) => {
                let directory = directory_of(&target);
                let place = tree.resolve(directory)? + &target[directory.len()..];
                let file = tree.get_mut(&place).filter(|it| !it.entry.is_directory());
                let file =
                    file.ok_or(format!("{path} is a hard link to {target}, which is no file"))?;
                file.identity.get_or_insert([archive.as_ptr().addr() as u64, number]);
                file.clone()
            }
            Member::Special => continue,
        };
        tree.put(&path, branch)?;
    }
    Ok(())
}

fn path_in_root(name: &[u8]) -> Result<String, Problem> {
    let path = format!("/{}", from_bytes(name).trim_matches('/'));
    if name.len() > libc::PATH_MAX as usize {
        return Err("a path in it is longer than Linux allows".into());
    } else if path.split('/').any(|name| name == "..") {
        return Err(format!("the path {:?} leads out of its directory", &path[1..]).into());
    }
    Ok(path)
}

fn read(
    archive: &'static [u8],
    member: &mut tar::Entry<'_, impl Read>,
    sparse: Option<Sparse>,
) -> Result<Member, Problem> {
    let target = member.link_name_bytes().unwrap_or_default().into_owned();
    let (kind, contents): (_, &'static [u8]) = match member.header().entry_type() {
        EntryType::Regular | EntryType::Continuous => {
            let rest = archive.get(member.raw_file_position() as usize..).unwrap_or_default();
            let stored = rest.get(..member.size() as usize).ok_or("the archive is cut short")?;
            (libc::S_IFREG, sparse.map_or(Ok(stored), |it| it.expand(stored))?)
        }
        EntryType::GNUSparse => {
            let mut bytes = Vec::new();
            bytes.try_reserve_exact(member.size() as usize)?;
            member.read_to_end(&mut bytes)?;
            (libc::S_IFREG, bytes.leak())
        }
        EntryType::Directory => (libc::S_IFDIR, &[]),
        EntryType::Symlink => (libc::S_IFLNK, target.leak()),
        EntryType::Link => return Ok(Member::HardLink(path_in_root(&target)?)),
        _ => return Ok(Member::Special),
    };
    let mut branch = Branch::new(kind | member.header().mode()? & 0o7777, contents);
    branch.entry.modified = member.header().mtime()?.saturating_mul(1_000_000_000);
    Ok(Member::Plain(branch))
}

#[test]
fn skippable_frames_are_skipped_wherever_they_stand() {
    let skipped = &b"\x5e\x2a\x4d\x18\x04\0\0\0list"[..];
    let frame = b"\x28\xb5\x2f\xfd\0\x38\x11\0\0ab";
    let all = &*[skipped, frame, skipped, frame, skipped].concat().leak();
    assert_eq!(decompress(all).unwrap(), b"abab");
    assert!(decompress(&all[..all.len() - 1]).is_err());
}
