//! The files that are not on the simulated disk: the root's, devices, and those of `/proc`.

use super::Kind;
use crate::Stream;
use crate::errno::{EACCES, Result};
use crate::image::file_name;
use crate::kernel::{FIRST_LINE_BYTES_MAX, Kernel, ProcEntry, Runnable, Stop, fail, unsupported};
use crate::loader::{Executable, dependencies};
use crate::root::EntryId;
use std::borrow::Cow;
use std::sync::Arc;

/// The links in `/dev`, each with what follows `/proc/self/fd` in its target.
pub(super) const DEVICE_LINKS: [(&str, &str); 4] =
    [("fd", ""), ("stdin", "/0"), ("stdout", "/1"), ("stderr", "/2")];

pub(super) enum Synthetic {
    File(ReadOnlyFile),
    Device(Kind),
    /// The disk may have the same directory.
    Directory,
}

pub(super) struct ReadOnlyFile {
    pub path: String,
    pub offset: u64,
    /// Present if it is one of the root's.
    pub entry: Option<EntryId>,
    bytes: Cow<'static, [u8]>,
    executable: Option<Arc<Executable>>,
}

impl ReadOnlyFile {
    pub fn size(&self) -> u64 {
        self.bytes.len() as u64
    }

    /// Whether the dynamic linker has opened it, to load it.
    pub fn is_code(&self) -> bool {
        self.executable.is_some()
    }

    pub fn read(&mut self, at: Option<u64>, most: usize, bytes: &mut Vec<u8>) {
        bytes.extend_from_slice(&self.part(at.unwrap_or(self.offset), most));
        self.offset += if at.is_none() { bytes.len() as u64 } else { 0 };
    }

    pub fn part(&self, start: u64, most: usize) -> Cow<'_, [u8]> {
        let rest = self.bytes.get(start as usize..).unwrap_or_default();
        let mut part = Cow::Borrowed(&rest[..most.min(rest.len())]);
        if let Some(header) =
            self.executable.as_ref().and_then(|it| it.header.get(start as usize..))
        {
            part.to_mut().iter_mut().zip(header).for_each(|(byte, new)| *byte = *new);
        }
        part
    }
}

impl Kernel {
    pub(super) fn synthetic(&self, path: &str) -> Option<Synthetic> {
        let file = |bytes, entry| {
            let path = path.into();
            Synthetic::File(ReadOnlyFile { path, offset: 0, entry, bytes, executable: None })
        };
        Some(match path {
            "/dev/null" => Synthetic::Device(Kind::Null),
            "/dev/full" => Synthetic::Device(Kind::Full),
            "/dev/zero" => Synthetic::Device(Kind::Zero),
            "/dev/random" | "/dev/urandom" => Synthetic::Device(Kind::Random),
            "/dev/choice" => Synthetic::Device(Kind::Choices),
            "/dev/antithesis" | "/tmp/sdk.jsonl" => Synthetic::Device(Kind::Output(Stream::Sdk)),
            "/dev" => Synthetic::Directory,
            "/etc/hosts" if let Some(text) = self.cluster.hosts_file(self.node) => {
                file(text.into_bytes().into(), None)
            }
            _ if path.ends_with(super::paths::REMOVED) => Synthetic::Directory,
            _ if self.io.sdk.files.contains(path) => Synthetic::Device(Kind::Output(Stream::Sdk)),
            _ => match self.place(path).beneath {
                Some((_, entry)) if entry.is_directory() => Synthetic::Directory,
                Some((id, _)) => file(self.image.roots.contents(id).into(), Some(id)),
                None => match self.proc_entry(if path == "/etc/mtab" {
                    "/proc/mounts"
                } else {
                    path
                })? {
                    ProcEntry::File(bytes) => file(bytes.into(), None),
                    ProcEntry::Directory => Synthetic::Directory,
                    ProcEntry::Link(_) | ProcEntry::Object(_) => return None,
                },
            },
        })
    }

    /// A file of the root as the simulator runs it. Anything but an executable or a library is only
    /// data, even an object file or a program for another processor.
    fn code_of(&self, file: &ReadOnlyFile) -> std::result::Result<Option<Arc<Executable>>, Stop> {
        let Cow::Borrowed(bytes) = file.bytes else { return Ok(None) };
        let late = self.image.unexpected.as_deref().unwrap_or(&self.io.volatile.rewritten);
        let (key, mut late) = (bytes.as_ptr().addr(), super::tmpfs::lock(late));
        if let Some(known) = self.image.code.get(&key).or(late.get(&key)) {
            return Ok(Some(known.clone()).filter(|it| it.original.len() == bytes.len()));
        }
        if dependencies(bytes).is_err() {
            return Ok(None);
        }
        let executable = crate::rewrite(bytes)
            .and_then(|it| Executable::load(file_name(&file.path), bytes, &it, false))
            .or_else(|error| unsupported(format_args!("{}: {error}", file.path)))?;
        Ok(Some(late.entry(key).or_insert(Arc::new(executable)).clone()))
    }

    /// Readies a file that the dynamic linker is opening to be loaded.
    pub(super) fn with_code(&self, file: ReadOnlyFile) -> std::result::Result<ReadOnlyFile, Stop> {
        let is_for_linker =
            file.bytes.starts_with(&object::elf::ELFMAG) && self.is_called_by_linker();
        let executable = if is_for_linker { self.code_of(&file)? } else { None };
        Ok(ReadOnlyFile { executable, ..file })
    }

    /// The file at a resolved path, if the caller may run it.
    pub fn runnable(&self, path: &str) -> std::result::Result<Runnable, Stop> {
        let (mode, mut start) = (self.status_of_path(path)?.mode, Vec::new());
        if mode & libc::S_IFMT != libc::S_IFREG {
            return fail(EACCES);
        }
        if let Some(Synthetic::File(mut file)) = self.synthetic(path) {
            self.permit(mode, libc::X_OK)?;
            file.read(None, FIRST_LINE_BYTES_MAX, &mut start);
            return Ok(self.code_of(&file)?.map_or(Runnable::Other(start), Runnable::Code));
        }
        let file = self.io.tree.open(path).map_err(super::paths::errno)?;
        // The files that a disk starts with have no modes of their own.
        if file.metadata().is_some_and(|it| it.attributes.mode.is_some()) {
            self.permit(mode, libc::X_OK)?;
        }
        start.resize(FIRST_LINE_BYTES_MAX.min(super::files::size_of(&*file) as usize), 0);
        file.read(0, &mut start).map_err(super::files::errno)?;
        if start.starts_with(&object::elf::ELFMAG) {
            return unsupported(format_args!("{path}, which is not one of the build's programs"));
        }
        Ok(Runnable::Other(start))
    }

    pub(super) fn synthetic_entries(&self, directory: &str) -> Vec<String> {
        match directory {
            "/" => vec!["dev".into(), "proc".into()],
            "/dev" => {
                let names = ["full", "null", "random", "shm", "urandom", "zero"].into_iter();
                names.chain(DEVICE_LINKS.map(|it| it.0)).map(String::from).collect()
            }
            _ => self.proc_names(directory),
        }
    }

    /// The library behind a descriptor, if it is the dynamic linker that maps it. Any other caller
    /// wants the file's own bytes, as a backtrace printer does.
    pub fn library_to_load(&self, descriptor: i32) -> Result<Option<Arc<Executable>>> {
        let Kind::ReadOnly(file) = &self.io.objects[self.object_of(descriptor)?].kind else {
            return Ok(None);
        };
        Ok(file.executable.clone().filter(|_| self.is_called_by_linker()))
    }

    pub fn is_called_by_linker(&self) -> bool {
        let (memory, caller) = (self.memory(), self.frames(self.current).next());
        let linker =
            memory.modules.get(1).filter(|_| memory.modules[0].executable.interpreter.is_some());
        caller.zip(linker).is_some_and(|((caller, _), linker)| caller.base == linker.base)
    }
}
