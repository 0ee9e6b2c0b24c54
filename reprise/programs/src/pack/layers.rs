//! Tar archives, and the layers of an image. They are unpacked into a [`Tree`], never onto a disk.

use super::installed::directory_of;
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
        [0x28, 0xb5, 0x2f, 0xfd, ..] => {
            while !bytes.is_empty() {
                let frame = ruzstd::decoding::StreamingDecoder::new(&mut bytes);
                frame.map_err(io::Error::other)?.read_to_end(&mut plain)?;
            }
        }
        _ => return Ok(bytes),
    }
    Ok(plain.leak())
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
        let path = path_in_root(&member.path_bytes())?;
        let (directory, name) = path.rsplit_once('/').unwrap_or_default();
        // Whiteouts apply to the earlier layers only, wherever in this one they stand.
        match name.strip_prefix(WHITEOUT) {
            None => members
                .push((read(archive, &mut member).map_err(|it| format!("{path}: {it}"))?, path)),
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

fn read(archive: &'static [u8], member: &mut tar::Entry<'_, impl Read>) -> Result<Member, Problem> {
    let target = member.link_name_bytes().unwrap_or_default().into_owned();
    let (kind, contents): (_, &'static [u8]) = match member.header().entry_type() {
        EntryType::Regular | EntryType::Continuous => {
            let rest = archive.get(member.raw_file_position() as usize..).unwrap_or_default();
            (libc::S_IFREG, rest.get(..member.size() as usize).ok_or("the archive is cut short")?)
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
