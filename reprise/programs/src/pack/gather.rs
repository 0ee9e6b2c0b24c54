//! The common root, which machines have unless they name another. It is gathered from this
//! machine: the programs, the libraries that they link, and what they use in the trial run.

use super::installed::{
    Installed, LIBRARY_DIRECTORIES, LOCAL_LIBRARIES, directory_of, is_common, is_software, text_of,
    within,
};
use super::{PackError, local};
use reprise_linux::{Branch, Dependencies, Tree, dependencies, interpreter_of};
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::process::Command;

/// A project's own programs are in `/usr/bin`, so that comes first.
pub const PATH: &str = "/usr/bin:/usr/sbin:/usr/local/bin:/usr/local/sbin:/bin:/sbin";
/// A folder with one of these has its own path written in its files.
const UNMOVABLE: [&str; 2] = ["conda-meta", "pyvenv.cfg"];
/// How much may come along of the subfolders in which the trial run used nothing, for each folder.
const UNUSED_BYTES_MAX: u64 = 12 << 20;
/// The largest file that comes along only because its folder was listed.
const LISTED_BYTES_MAX: u64 = 256 << 10;

pub struct Gatherer {
    /// The description's directory, from which relative paths start.
    base: PathBuf,
    pub installed: Installed,
    pub tree: Tree,
    /// The programs, and the libraries that they link, by their places.
    pub code: BTreeMap<String, &'static [u8]>,
    /// The same for those that few runs will load.
    spare_code: BTreeMap<String, &'static [u8]>,
}

/// A file or directory as this machine has it, and as the simulation does.
#[derive(Clone)]
struct Located {
    path: PathBuf,
    place: String,
}

impl Located {
    fn as_it_is(path: &str) -> Located {
        Located { path: path.into(), place: path.into() }
    }
}

/// The directory that this machine's dynamic linker is sure to search.
fn usual_libraries() -> &'static str {
    let has_libc = |it: &&str| Path::new(it).join("libc.so.6").is_file();
    LIBRARY_DIRECTORIES.into_iter().find(has_libc).unwrap_or(LIBRARY_DIRECTORIES[0])
}

/// The program that a version manager's shim runs in a folder. pyenv, rbenv, asdf and their like keep
/// shims in `MANAGER/shims`, and choose by files that no simulated machine has.
fn behind_shim(shim: &Path, folder: &Path) -> Option<PathBuf> {
    let home = shim.parent().filter(|it| it.ends_with("shims"))?.parent()?;
    let manager = home.file_name()?.to_str()?.trim_start_matches('.');
    let own = home.join("bin").join(manager);
    let mut command = Command::new(if own.is_file() { own } else { manager.into() });
    let folder = Path::new(".").join(folder);
    let answer = command.arg("which").arg(shim.file_name()?).current_dir(folder).output().ok()?;
    let path = PathBuf::from(String::from_utf8(answer.stdout).ok()?.trim_end());
    (answer.status.success() && path.is_absolute() && path.is_file()).then_some(path)
}

impl Gatherer {
    pub fn new(base: &Path, library_path: &[String]) -> Result<Gatherer, PackError> {
        let library_path = library_path.iter().map(|it| text_of(&base.join(it))).collect();
        let mut tree = Tree::default();
        for directory in
            ["/run/lock", "/var/cache", "/var/lib", "/var/log", "/var/spool", "/var/tmp"]
        {
            tree.directory(directory)?;
        }
        tree.put("/var/run", Branch::link(b"/run"))?;
        let (homes, code, spare_code) = Default::default();
        let installed = Installed { homes, library_path };
        Ok(Gatherer { base: base.into(), installed, tree, code, spare_code })
    }

    /// Where a path leads. Whatever is installed on the way there is added.
    pub fn reach(&mut self, path: &str) -> Result<String, PackError> {
        Ok(self.tree.resolve_with(path, &mut |place| self.installed.branch(place))?)
    }

    pub fn put(&mut self, path: &str, branch: Branch) -> Result<(), PackError> {
        self.reach(directory_of(path))?;
        Ok(self.tree.put(path, branch)?)
    }

    /// Makes a path lead to these bytes, and gives their place, unless other bytes are there.
    fn settle(&mut self, path: &str, bytes: &'static [u8]) -> Result<Option<String>, PackError> {
        self.reach(directory_of(path))?;
        let place = self.tree.resolve(path)?;
        match self.tree.get(&place) {
            Some(known) if known.contents != bytes => return Ok(None),
            Some(_) => {}
            None => self.tree.put(&place, Branch::read_only(bytes))?,
        }
        Ok(Some(place))
    }

    /// Adds a program and its libraries, and gives its path in the simulation. As in a shell, a
    /// name without a slash is looked up in `PATH`.
    pub fn add_program(&mut self, name: &str) -> Result<String, PackError> {
        let path = match name.contains('/') {
            true => self.base.join(name),
            false => {
                let path = std::env::var_os("PATH").unwrap_or_default();
                let mut candidates = std::env::split_paths(&path).map(|it| it.join(name));
                candidates.find(|it| it.is_file()).ok_or(PackError::NotInPath(name.into()))?
            }
        };
        let path = behind_shim(&path, &self.base).unwrap_or(path);
        let bytes = local::read(&path)?;
        let is_of_project = name.contains('/') && !name.starts_with('/');
        let as_installed = self.add_as_installed(&path, is_of_project)?;

        // Any other program is moved, so that the build does not depend on where the project lies.
        // The name is kept, since some programs choose what to do by it. Two may share one.
        let file_name = text_of(path.file_name().unwrap_or_default().as_ref());
        let usual = format!("/usr/bin/{file_name}");
        let others = (1..).map(|number: u32| format!("/opt/{number}/{file_name}"));
        for given in as_installed.into_iter().chain([usual.clone()]).chain(others) {
            let Some(place) = self.settle(&given, bytes)? else { continue };
            // Programs find each other by name.
            if self.tree.get(&usual).is_none() && self.installed.entry(&usual).is_none() {
                self.put(&usual, Branch::link(reprise_linux::raw_bytes(&given).leak()))?;
            }
            match interpreter_of(bytes) {
                Some(words) => self.add_interpreter(&path, &words, bytes)?,
                None => self.add_needs(&Located { path, place }, &[])?,
            }
            return Ok(given);
        }
        unreachable!("there is no end of places")
    }

    /// Whether a program that has been added is a script, or is installed itself.
    pub fn uses_installed_files(&mut self, program: &str) -> bool {
        let Ok(place) = self.tree.resolve(program) else { return false };
        self.installed.entry(&place).is_some()
            || self.tree.get(&place).is_some_and(|it| it.contents.starts_with(b"#!"))
    }

    /// Adds a program under the path by which it finds its own files, if it is installed anywhere.
    fn add_as_installed(
        &mut self,
        path: &Path,
        is_of_project: bool,
    ) -> Result<Option<String>, PackError> {
        let real = |path: &Path| path.canonicalize().map_err(local::unreadable(path));
        let named = real(path.parent().unwrap_or(path))?.join(path.file_name().unwrap_or_default());
        self.note_home(&real(path)?, false);
        let in_home = self.note_home(&named, is_of_project);
        let given =
            in_home.or(Some(text_of(&named)).filter(|it| !is_of_project && is_software(it)));
        let Some(given) = given else { return Ok(None) };
        let place = self.reach(&given)?;
        Ok(self.tree.get(&place).is_some_and(|it| it.entry.mode & 0o100 != 0).then_some(given))
    }

    /// If a program is in the `bin` of a folder that has libraries or data too, shows that folder,
    /// and gives the program's place.
    fn note_home(&mut self, program: &Path, is_of_project: bool) -> Option<String> {
        let bin = program.parent().filter(|it| it.ends_with("bin") || it.ends_with("sbin"))?;
        let home = bin.parent().filter(|home| !self.base.starts_with(home))?;
        let has_any = |names: &[&str]| names.iter().any(|it| home.join(it).exists());
        let is_personal = std::env::home_dir().is_some_and(|it| it == home);
        let path = text_of(home);
        if is_common(&path)
            || is_personal
            || !has_any(&["lib", "lib64", "libexec", "libs", "share"])
        {
            return None;
        }
        let moved = format!("/opt/project/{}", text_of(home.file_name()?.as_ref()));
        let may_move = (is_of_project || home.starts_with(&self.base))
            && !has_any(&UNMOVABLE)
            && self.installed.homes.get(&moved).is_none_or(|other| *other == path);
        let place = if may_move { moved } else { path.clone() };
        let given = text_of(program).replacen(&path, &place, 1);
        self.installed.homes.insert(place, path);
        Some(given)
    }

    fn add_interpreter(
        &mut self,
        script: &Path,
        words: &[String],
        text: &[u8],
    ) -> Result<(), PackError> {
        let interpreter = &words[0];
        let is_runnable = |it: &[u8]| interpreter.starts_with('/') && it != text;
        if !local::read(interpreter.as_ref()).is_ok_and(is_runnable) {
            return Err(PackError::Invalid(format!(
                "{} needs the interpreter {interpreter:?}; install it, or correct the script's first line",
                script.display()
            )));
        }
        let given = self.add_program(interpreter)?;
        if self.reach(interpreter)? != self.reach(&given)? {
            self.put(interpreter, Branch::link(reprise_linux::raw_bytes(&given).leak()))?;
        }
        // `env` would search the user's own PATH.
        if let [_, name] = words
            && interpreter.ends_with("/env")
            && !name.starts_with('-')
        {
            self.add_program(name)?;
        }
        self.add_commands_of_script(text);
        Ok(())
    }

    fn add_commands_of_script(&mut self, script: &[u8]) {
        if interpreter_of(script).is_some_and(|words| words.iter().any(|it| it.ends_with("sh"))) {
            self.add_commands(&String::from_utf8_lossy(script));
        }
    }

    /// Adds the installed commands that a shell's text names, since it may run some only after a fault.
    pub fn add_commands(&mut self, text: &str) {
        const KEYWORDS: [&str; 10] =
            ["!", "do", "elif", "else", "exec", "if", "then", "until", "while", "{"];
        let lines = text.lines().filter(|line| !line.trim_start().starts_with('#'));
        let commands = lines.flat_map(|line| line.split([';', '&', '|', '(', ')', '`']));
        let is_name = |word: &&str| !KEYWORDS.contains(word) && !word.contains('=');
        for name in
            BTreeSet::from_iter(commands.filter_map(|it| it.split_whitespace().find(is_name)))
        {
            let mut paths = PATH.split(':').map(|directory| Path::new(directory).join(name));
            if let Some(path) = paths.find(|it| it.is_file()) {
                self.add_spare(&text_of(&path));
            }
        }
    }

    /// Adds a library that a program loads, by its name or its path.
    pub fn add_library(&mut self, name: &str, needed_by: &Path) -> Result<(), PackError> {
        self.add_linked(name, needed_by, &[])
    }

    /// Puts a library where the dynamic linker will look for it.
    fn add_linked(
        &mut self,
        name: &str,
        needed_by: &Path,
        run_paths: &[Located],
    ) -> Result<(), PackError> {
        let system = LIBRARY_DIRECTORIES.map(Located::as_it_is);
        let file_name = name.rsplit('/').next().unwrap_or_default();
        let has =
            |directory: &Path, name: &str| Some(directory.join(name)).filter(|it| it.is_file());
        let holder = run_paths.iter().chain(&system).find(|it| has(&it.path, file_name).is_some());
        let found = holder.map(|it| it.path.join(file_name));
        let path = match name.contains('/') {
            true => Some(self.base.join(name)),
            false => (self.installed.library_path.iter().map(Path::new))
                .chain(run_paths.iter().map(|it| &*it.path))
                .chain(LOCAL_LIBRARIES.iter().chain(&LIBRARY_DIRECTORIES).map(Path::new))
                .find_map(|it| has(it, name)),
        };
        let missing =
            || PackError::MissingLibrary { name: name.into(), needed_by: needed_by.into() };
        let path = path.ok_or_else(missing)?;
        let given = format!("{}/{file_name}", holder.map_or(usual_libraries(), |it| &it.place));
        if Some(&path) == found.as_ref() && self.is_installed_at(&path, &given) {
            self.reach(&given)?;
        }
        let place = self.settle(&given, local::read(&path)?)?.ok_or_else(|| {
            PackError::Invalid(format!(
                "the programs need two different libraries at {given}; give one a `root` of its own, or link it statically"
            ))
        })?;
        self.add_needs(&Located { path, place }, run_paths)
    }

    fn is_installed_at(&self, path: &Path, place: &str) -> bool {
        self.installed.path_of(place).canonicalize().ok() == path.canonicalize().ok()
    }

    /// glibc loads this library by itself, to end a thread or to make a backtrace.
    pub fn add_unwinder(&mut self) -> Result<(), PackError> {
        let has = |name: &str| self.code.keys().any(|place| place.ends_with(name));
        if !has("/libc.so.6") || has("/libgcc_s.so.1") {
            return Ok(());
        }
        match self.add_library("libgcc_s.so.1", Path::new("libc.so.6")) {
            // The program would not find it on this machine either.
            Err(PackError::MissingLibrary { .. }) => Ok(()),
            result => result,
        }
    }

    /// Adds what an ELF file links. `inherited` are the run paths of those who need it.
    fn add_needs(
        &mut self,
        Located { path, place }: &Located,
        inherited: &[Located],
    ) -> Result<(), PackError> {
        let bytes = self.tree.get(place).map_or(&[][..], |it| it.contents);
        let Dependencies { interpreter, needed, run_paths } =
            dependencies(bytes).map_err(|error| PackError::Unloadable(path.into(), error))?;
        if self.code.insert(place.clone(), bytes).is_some() {
            return Ok(());
        }
        if let Some(linker) = interpreter {
            self.reach(&linker)?;
            let bytes = local::read(linker.as_ref())?;
            let place = self.settle(&linker, bytes)?;
            self.code.extend(place.map(|place| (place, bytes)));
        }
        let real_path = text_of(&path.canonicalize().map_err(local::unreadable(path))?);
        let from = |file: &str, run_path: &str| {
            run_path.replace("${ORIGIN}", "$ORIGIN").replace("$ORIGIN", directory_of(file))
        };
        let expand =
            |it: &String| Located { path: from(&real_path, it).into(), place: from(place, it) };
        let own = run_paths.iter().map(expand).filter(|it| it.place.starts_with('/'));
        let run_paths = Vec::from_iter(own.chain(inherited.iter().cloned()));
        needed.iter().try_for_each(|name| self.add_linked(name, path, &run_paths))
    }

    /// Adds an installed file that a run may need, with what it links, but leaves the rewriting to
    /// such a run. If it is broken, it is broken on this machine too.
    fn add_spare(&mut self, path: &str) {
        let Ok(place) = self.reach(path) else { return };
        if self.tree.get(&place).is_some_and(|it| dependencies(it.contents).is_ok()) {
            let expected = std::mem::replace(&mut self.code, std::mem::take(&mut self.spare_code));
            let _ = self.add_needs(&Located { path: self.installed.path_of(&place), place }, &[]);
            self.spare_code = std::mem::replace(&mut self.code, expected);
        }
    }

    /// Adds what the trial run used. A run with faults takes other paths through the same software,
    /// so each file brings the rest of its folder.
    pub fn add_used(&mut self, places: &BTreeSet<String>) {
        let mut folders = BTreeSet::new();
        for place in places {
            self.add_spare(place);
            let target = self.tree.resolve(place).ok();
            let used =
                target.and_then(|it| self.tree.get(&it)).filter(|it| !it.entry.is_directory());
            if let Some(&Branch { contents, .. }) = used {
                self.add_commands_of_script(contents);
                folders.insert(directory_of(place));
            }
        }
        // Settings that no program reads may hold passwords.
        folders.retain(|it| !is_common(it) && within(it, "/etc").is_none());
        folders.iter().for_each(|folder| self.add_rest_of(folder, &folders));
    }

    /// Adds the libraries in `library_path` that the programs name, since they may load one only after
    /// a fault, and go on without it.
    pub fn add_named_libraries(&mut self) {
        for name in BTreeSet::from_iter(self.installed.given_libraries()) {
            let finder = memchr::memmem::Finder::new(&name);
            if self.code.values().any(|it| finder.find(it).is_some()) {
                self.add_spare(&format!("{}/{name}", usual_libraries()));
            }
        }
    }

    /// An interpreter lists a folder to learn which modules there are, and never looks for another.
    /// So such a folder gets its small files, and its subfolders, if only empty.
    pub fn add_listed(&mut self, folders: &BTreeSet<String>) {
        for folder in folders.iter().filter(|it| !is_common(it) && within(it, "/etc").is_none()) {
            for name in self.installed.list(folder).into_keys() {
                let place = format!("{folder}/{name}");
                let found = self.installed.path_of(&place).metadata();
                if found.is_ok_and(|it| it.is_dir() || it.len() <= LISTED_BYTES_MAX) {
                    drop(self.reach(&place));
                }
            }
        }
    }

    /// Lets a run tell a file that the build lacks from one that this machine lacks too.
    pub fn note_what_is_left_out(&mut self) {
        let mut unvisited = vec![(String::new(), &mut self.tree.0)];
        while let Some((place, branch)) = unvisited.pop() {
            if branch.entry.is_directory() && !branch.entry.is_read_only {
                branch.leave_out(self.installed.all_in(&place).into_keys());
                let children = branch.children.iter_mut();
                unvisited.extend(children.map(|(name, it)| (format!("{place}/{name}"), it)));
            }
        }
    }

    /// Adds a folder's files, and the smallest of its unused subfolders. If there is no room for
    /// all, it most likely holds many packages, so the libraries that those link are left out.
    fn add_rest_of(&mut self, folder: &str, used: &BTreeSet<&str>) {
        let mut parts = Vec::new();
        for (name, entry) in self.installed.list(folder) {
            let place = format!("{folder}/{name}");
            if !entry.is_directory() {
                parts.push((0, vec![place]));
            } else if !used.contains(&*place) {
                parts.extend(self.all_unless_large(place));
            }
        }
        parts.sort();
        let (all_fit, mut total) =
            (parts.iter().map(|it| it.0).sum::<u64>() <= UNUSED_BYTES_MAX, 0);
        for (bytes, places) in parts {
            total += bytes;
            for place in places.iter().filter(|_| total <= UNUSED_BYTES_MAX) {
                if all_fit { self.add_spare(place) } else { drop(self.reach(place)) }
            }
        }
    }

    /// The size of a folder, and all the places in it.
    fn all_unless_large(&self, top: String) -> Option<(u64, Vec<String>)> {
        let (mut places, mut visited, mut bytes) = (vec![top], 0, 0);
        while let Some(place) = places.get(visited).filter(|_| bytes <= UNUSED_BYTES_MAX).cloned() {
            visited += 1;
            let found = self.installed.path_of(&place).symlink_metadata().ok()?;
            if found.is_dir() {
                places.extend(self.installed.list(&place).keys().map(|it| format!("{place}/{it}")));
            } else {
                bytes += found.len();
            }
        }
        (bytes <= UNUSED_BYTES_MAX).then_some((bytes, places))
    }
}
