//! What a build has installed: its roots, and the code in them that has been rewritten.

use crate::loader::{Executable, LoadError, dependencies, rewrite};
use crate::root::{Branch, Roots, Table, Tree};
use reprise_host::{FunctionShape, Patches};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

/// Rewritten files, by the address of their bytes.
pub(crate) type Rewritten = BTreeMap<usize, Arc<Executable>>;

/// The files that lie beneath the nodes' disks. Cloning an image is cheap.
#[derive(Clone)]
pub struct Image {
    /// Whether the patches that only count had an effect on a run with [`Patches::Noting`].
    pub(crate) counts_matter: Arc<AtomicBool>,
    pub(crate) roots: Arc<dyn Roots>,
    /// What acts on the programs' hooks. At first, nothing does.
    pub answer_hook: crate::AnswerHook,
    pub(crate) code: Arc<Rewritten>,
    /// What runs have rewritten, if that is kept.
    pub(crate) unexpected: Option<Arc<Mutex<Rewritten>>>,
}

impl Image {
    /// A program that checks its own code sees every patch, so a run that confirms has as few as it can.
    pub(crate) fn fewest(&self, patches: Patches) -> Patches {
        match patches {
            Patches::NotingBriefly => Patches::Noting,
            Patches::Noted if !self.counts_matter.load(Relaxed) => Patches::Needed,
            other => other,
        }
    }

    /// Takes roots, and the executables and libraries in them that runs are expected to load, each
    /// with its path and what [`rewrite`] made of it. This makes real system calls, so do it once
    /// and before any run. Each run rewrites any others for itself.
    pub fn with_roots<'a>(
        roots: Arc<dyn Roots>,
        expected: impl IntoIterator<Item = (&'a str, &'static [u8], &'a [u8])>,
    ) -> Result<Image, LoadError> {
        crate::kernel::check_processor()?;
        crate::sys::pages::prepare();
        let mut code = Rewritten::new();
        for (path, bytes, rewriting) in expected {
            let executable = Executable::load(file_name(path), bytes, rewriting, true)
                .map_err(|error| LoadError::InFile { path: path.into(), source: error.into() })?;
            code.insert(bytes.as_ptr().addr(), Arc::new(executable));
        }
        Ok(Image {
            roots,
            answer_hook: |_, _| false,
            code: Arc::new(code),
            unexpected: None,
            counts_matter: Arc::default(),
        })
    }

    /// The executables and libraries that it was made with.
    pub fn code_files(&self) -> Vec<&'static [u8]> {
        self.code.values().map(|it| it.original).collect()
    }

    /// From now on, notes which of these ranges of each such file's code run.
    pub fn watch_code(&self, ranges: &[Vec<Range<u64>>]) {
        self.code.values().zip(ranges).for_each(|(file, ranges)| file.watch_code(ranges));
    }

    /// For each such file, the watched code that has run since the last call.
    pub fn take_code_that_ran(&self) -> Vec<Vec<Range<u64>>> {
        self.code.values().map(|file| file.take_code_that_ran()).collect()
    }

    /// The functions of those files, with the sites of those that have the `detailed` shapes.
    pub fn function_shapes(&self, detailed: &BTreeSet<u64>) -> Vec<FunctionShape> {
        let files = self.code.values().enumerate();
        files.flat_map(|(number, file)| file.function_shapes(number, detailed)).collect()
    }

    /// Has it keep what runs rewrite, for a process that makes only one run.
    pub fn keep_unexpected_code(&mut self) {
        self.unexpected = Some(Arc::default());
    }

    /// The name and the bytes of each file that it has kept.
    pub fn unexpected_code(&self) -> Vec<(String, &'static [u8])> {
        let Some(kept) = &self.unexpected else { return Vec::new() };
        let kept = kept.lock().expect("the run is over");
        kept.values().map(|it| (it.name.clone(), it.original)).collect()
    }

    /// An image with one root, to which it adds these read-only files, by absolute path.
    ///
    /// # Panics
    ///
    /// If one file lies inside another.
    pub fn new(
        mut tree: Tree,
        files: &BTreeMap<String, &'static [u8]>,
    ) -> Result<Image, LoadError> {
        let mut blobs = Vec::new();
        for (path, bytes) in files {
            tree.put(path, Branch::read_only(bytes)).expect("the paths do not clash");
        }
        let table = Table::encode(&[&tree], |bytes| {
            blobs.push(bytes);
            blobs.len() - 1
        });
        let code = files.iter().filter(|(_, bytes)| dependencies(bytes).is_ok());
        let roots = Arc::new(Table::new(table.leak(), blobs));
        let rewritings = code.clone().map(|it| rewrite(it.1)).collect::<Result<Vec<_>, _>>()?;
        let code = code.zip(&rewritings).map(|((path, &bytes), it)| (&**path, bytes, &it[..]));
        Image::with_roots(roots, code)
    }
}

pub(crate) fn file_name(path: &str) -> &str {
    path.rsplit('/').next().unwrap_or_default()
}
