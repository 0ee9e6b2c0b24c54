//! Reads an executable or a library, and rewrites it to run under the simulator.
//!
//! Addresses here are those in the file. A position-independent file is later placed at some
//! *base*, which is added to all of them. The base of a file with a fixed address is zero.

mod breakpoints;
mod constants;
mod contents;
mod differences;
mod elf;
mod functions;
mod lines;
mod loops;
pub(crate) mod owners;
mod patches;
mod rewrite;
mod rewriting;
mod shapes;
mod stubs;
mod targets;
mod turns;
mod unportable;
mod unwind;
mod watched_code;

pub use elf::{Dependencies, dependencies};
pub(crate) use lines::Lines;
pub(crate) use patches::{Landing, RELAY_OFFSET, TRAP, is_patch};
pub use rewriting::rewrite;
pub(crate) use unportable::{OPCODE_BYTES_MAX, asks_the_processor, is_approximation, opcodes_in};
pub(crate) use unwind::Frame;

use crate::sys::pages::{self, Access};
use crate::sys::{FIXED_END, PAGE};
use contents::{Contents, paste};
use elf::Elf;
use functions::Functions;
use rangemap::RangeMap;
use rewriting::Rewriting;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::OnceLock;
use xxhash_rust::xxh3::xxh3_64;

/// Pages move between addresses fastest in aligned blocks of this size.
const LARGE_PAGE: u64 = 2 << 20;

/// Why a file cannot be run.
#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    /// It is something else, such as a script.
    #[error("it is not an ELF executable or library; name the program itself, not a script")]
    NotElf,
    /// It is for another processor.
    #[error("it is not built for x86-64 Linux, which is all that the simulator runs")]
    WrongProcessor,
    /// It is damaged or laid out in an unusual way.
    #[error("it is not a usable ELF file: {0}")]
    Malformed(String),
    /// It leaves no room for what the rewriter adds.
    #[error("its code reaches beyond the address 500 MiB, or its data beyond 1.5 GiB")]
    TooLarge,
    /// This machine cannot run what the virtual processor offers to programs.
    #[error("this machine's processor lacks {0}, which the simulated processor has")]
    OldProcessor(&'static str),
    /// One of an image's files has one of the other problems.
    #[error("cannot load {path}: {source}")]
    InFile {
        /// The file's path in the image.
        path: String,
        /// What is wrong with it.
        source: Box<LoadError>,
    },
}

impl From<object::Error> for LoadError {
    fn from(error: object::Error) -> LoadError {
        LoadError::Malformed(error.to_string())
    }
}

/// A rewritten executable or library, ready to be placed in any number of address spaces.
pub(crate) struct Executable {
    /// The last part of its path.
    pub name: String,
    pub interpreter: Option<String>,
    pub is_fixed: bool,
    pub runs_its_stack: bool,
    pub entry: u64,
    /// The address of its program headers, and their number.
    pub program_headers: (u64, u64),
    /// The start of the file as the dynamic linker must see it.
    pub header: Vec<u8>,
    /// All its pages, with the stubs at the end.
    pub span: Range<u64>,
    contents: Contents,
    /// The relays of its patches, which lie far beyond the rest.
    relays: Option<Contents>,
    /// The pages of code from which no real system call can be made.
    rewritten_pages: Vec<Range<u64>>,
    stub_pages: Range<u64>,
    /// The pages that Linux would let it run.
    pub executable_pages: Vec<Range<u64>>,
    /// Those with something that was not rewritten, and that would show the real processor if it ran.
    pub doubtful_pages: Vec<u64>,
    /// The writable pages, and the bytes with which they start. The rest are zeros.
    pub writable: Range<u64>,
    pub data: Vec<u8>,
    /// The file as it was given, for a debugger.
    pub original: &'static [u8],
    /// Its segments, by address.
    segments: Vec<(u64, &'static [u8])>,
    /// The address of its table of lock owners, if it has one.
    pub owners: Option<u64>,
    functions: Functions,
    /// The hash of each function's name, with its address. Few runs need it.
    starts_by_name: OnceLock<BTreeSet<(u64, u64)>>,
    stubs: stubs::StubMap,
    unwinder: unwind::Unwinder,
    watched: std::sync::OnceLock<Vec<watched_code::Watched>>,
    /// It is known only after a run with [`Patches::Noting`](reprise_host::Patches::Noting).
    is_breakpoint_read: std::sync::atomic::AtomicBool,
}

impl Executable {
    /// Maps a private copy of all its pages.
    pub fn map(&self, base: u64) {
        self.relays.iter().chain([&self.contents]).for_each(|it| it.map(base));
        self.let_code_run(base);
    }

    /// Whether the instruction at an original address had a `lock` prefix. The rewriter drops those.
    pub fn was_locked(&self, address: u64) -> bool {
        self.decode_original(address).any(|it| it.has_lock_prefix())
    }

    /// The same, but an exchange needs no prefix.
    pub fn is_atomic(&self, address: u64) -> bool {
        self.decode_original(address)
            .any(|found| found.has_lock_prefix() || found.mnemonic() == iced_x86::Mnemonic::Xchg)
    }

    fn decode_original(&self, address: u64) -> impl Iterator<Item = iced_x86::Instruction> {
        let segments = self.segments.iter();
        let code = segments.filter_map(move |it| it.1.get(address.checked_sub(it.0)? as usize..));
        code.map(|it| iced_x86::Decoder::new(64, it, 0).decode())
    }

    pub fn relay_pages(&self) -> Option<Range<u64>> {
        self.relays.as_ref().map(|it| it.pages.clone())
    }

    /// The protection of all its pages but the writable ones. Where there is no backstop, only
    /// rewritten pages may run.
    pub fn protections(&self) -> RangeMap<u64, Access> {
        let has_backstop = crate::sys::traps::has_backstop();
        let code = if has_backstop { &self.executable_pages } else { &self.rewritten_pages };
        let code = code.iter().chain([&self.stub_pages]).cloned().chain(self.relay_pages());
        let layers = std::iter::once((self.span.clone(), Access::Read))
            .chain(code.map(|it| (it, Access::Code)))
            .chain(self.doubtful_pages.iter().map(|&it| (it..it + PAGE, Access::Read)));
        let mut protections = RangeMap::from_iter(layers.filter(|it| !it.0.is_empty()));
        if !self.writable.is_empty() {
            protections.remove(self.writable.clone());
        }
        protections
    }

    pub fn let_code_run(&self, base: u64) {
        for (range, access) in self.protections() {
            pages::protect(base + range.start..base + range.end, access);
        }
    }

    /// Takes a file, and what [`rewrite()`] made of it. Sharing its pages takes
    /// real system calls, which are forbidden during a run.
    pub fn load(
        name: &str,
        bytes: &'static [u8],
        rewriting: &[u8],
        may_share: bool,
    ) -> Result<Executable, LoadError> {
        let mut elf = Elf::parse(bytes)?;
        let rewriting = Rewriting::read(rewriting);
        let functions = rewriting.functions(bytes);
        let owners = owners::add_table(&mut elf, &functions);
        let Rewriting { stub_code: code, stubs, rewritten_pages, doubtful_pages, .. } = rewriting;
        let unwinder = unwind::Unwinder::new(&elf, rewriting.unwinding_entries);

        let alignment = if elf.is_fixed { LARGE_PAGE } else { PAGE };
        let start = (elf.span.start / alignment * alignment).max(elf.span.start.min(0x1_0000));
        let span = start..(elf.span.end + code.len() as u64).next_multiple_of(alignment);
        let relays = patches::relay_range(&stubs.patches).map(|given| {
            let pages = given.start / alignment * alignment..given.end.next_multiple_of(alignment);
            let fill =
                |start, buffer: &mut _| patches::fill_with_relays(&stubs.patches, start, buffer);
            Contents::new(pages, &[given], fill, may_share)
        });
        let beyond = relays.as_ref().map_or(FIXED_END..FIXED_END, |it| it.pages.clone());
        if span.end > beyond.start || beyond.end > FIXED_END {
            return Err(LoadError::TooLarge);
        }
        let (parts, edits) =
            (elf.parts()?, rewriting::place_edits(rewriting.edits, elf.span.start));
        let fill = |start: u64, buffer: &mut [u8]| {
            buffer.fill(0);
            let end = start + buffer.len() as u64;
            let later = &edits[edits.partition_point(|it| it.0 + it.1.len() as u64 <= start)..];
            let layers = parts.iter().chain(later.iter().take_while(|it| it.0 < end)).copied();
            layers.chain([(elf.span.end, code)]).for_each(|it| paste(it, start, buffer));
        };
        let mut data = vec![0; elf.given().end.saturating_sub(elf.writable.start) as usize];
        fill(elf.writable.start, &mut data);
        let given = [elf.given(), elf.span.end..elf.span.end + code.len() as u64];
        let contents = Contents::new(span.clone(), &given, fill, may_share);

        Ok(Executable {
            name: name.into(),
            interpreter: elf.dependencies()?.interpreter,
            is_fixed: elf.is_fixed,
            runs_its_stack: elf.runs_its_stack(),
            entry: elf.entry(),
            program_headers: elf.program_headers(),
            header: elf.header_with_page_alignment(),
            stub_pages: elf.span.end..span.end,
            span,
            contents,
            relays,
            rewritten_pages,
            executable_pages: elf.executable_pages().collect(),
            doubtful_pages,
            data,
            writable: elf.writable.clone(),
            original: bytes,
            segments: parts,
            owners,
            functions,
            starts_by_name: OnceLock::new(),
            stubs,
            unwinder,
            watched: Default::default(),
            is_breakpoint_read: false.into(),
        })
    }

    /// The address that an instruction had before it was moved to a stub.
    pub fn original_address(&self, address: u64) -> u64 {
        self.stubs.original_address(address)
    }

    /// The end of the code that counts a loop's turn, if an address is in such code. Otherwise that address.
    pub fn skip_count(&self, address: u64) -> u64 {
        self.stubs.count_before(address).map_or(address, |count| count.end.max(address))
    }

    /// If a stub is about to run a moved instruction here, where that was. It can run again from there.
    pub fn moved_instruction(&self, address: u64) -> Option<u64> {
        self.stubs.moved_instruction(address)
    }

    pub fn is_stub(&self, address: u64) -> bool {
        self.stub_pages.contains(&address)
    }

    /// If the part of a stub that stands for one instruction starts here, that part, and the
    /// instruction's original address. A thread cannot be stopped within such a part.
    pub fn stub_of_one_instruction(&self, address: u64) -> Option<(Range<u64>, u64)> {
        self.stubs.code_of_instruction(address)
    }

    /// Whether this is the end of a count that a loop reaches by a call, on the way to the callee.
    pub fn is_count_in_call(&self, address: u64) -> bool {
        self.stubs.counts_in_calls.binary_search(&address).is_ok()
    }

    /// Whether the function at an original address can be left only by a jump.
    pub fn only_jumps(&self, address: u64) -> bool {
        let code = |function: &functions::Function| {
            Elf::parse(self.original).ok()?.bytes_at(&function.range)
        };
        self.functions.at(address).and_then(code).is_some_and(|code| {
            use iced_x86::FlowControl::{Call, IndirectCall, Return};
            let mut instructions = iced_x86::Decoder::new(64, code, 0).into_iter();
            !instructions.any(|it| matches!(it.flow_control(), Call | IndirectCall | Return))
        })
    }

    /// Where to run the instruction that was at an address. A jump to a stub may cover that.
    pub fn runnable_address(&self, address: u64) -> u64 {
        self.stubs.covered_instruction(address).unwrap_or(address)
    }

    /// Whether a system call returns to this address.
    pub fn is_after_system_call(&self, address: u64) -> bool {
        self.stubs.call_returns.binary_search(&address).is_ok()
    }

    /// Whether an original address is in a loop that only a signal can end.
    pub fn is_in_endless_loop(&self, address: u64) -> bool {
        self.stubs.endless_loops.iter().any(|range| range.contains(&address))
    }

    pub fn has_function_at(&self, address: u64) -> bool {
        self.functions.at(address).is_some()
    }

    /// The name of the function at an original address, or else its place in this file.
    pub fn function_name(&self, address: u64) -> String {
        match self.functions.at(address) {
            Some(functions::Function { name: Some(name), .. }) => functions::demangle(name),
            Some(function) => format!("{}+{:#x}", self.name, function.range.start),
            None => format!("{}+{address:#x}", self.name),
        }
    }

    /// An original address as `FUNCTION+0xOFFSET`, which outlasts edits to other functions.
    pub fn site_name(&self, address: u64) -> String {
        match self.functions.at(address) {
            Some(functions::Function { name: Some(name), range, .. }) => {
                format!("{}+{:#x}", functions::demangle(name), address - range.start)
            }
            _ => format!("{}+{address:#x}", self.name),
        }
    }

    /// The addresses that have such a name. Several functions may share one.
    pub fn sites_named(&self, name: &str, offset: u64) -> Vec<u64> {
        let starts = self.starts_by_name.get_or_init(|| {
            let hash =
                |it: &functions::Function| Some(xxh3_64(functions::demangle(it.name?).as_bytes()));
            self.functions.0.iter().filter_map(|it| Some((hash(it)?, it.range.start))).collect()
        });
        let hash = xxh3_64(name.as_bytes());
        let starts = starts.range((hash, 0)..=(hash, u64::MAX)).map(|it| it.1);
        starts.chain((name == self.name).then_some(0)).map(|it| it.wrapping_add(offset)).collect()
    }

    /// Looks up all that a walk of a stack needs to know of an address, which may be in a stub.
    pub fn place_at(&self, address: u64) -> Place {
        let address = self.original_address(address);
        let function = self.functions.at(address);
        let name = function.and_then(|function| function.name);
        Place {
            address,
            rule: self.unwinder.rule_at(address),
            start: function.map_or(address, |function| function.range.start),
            // A Rust symbol ends with a hash of its own, which changes from build to build.
            name: name.map(|name| name.rsplit_once("17h").map_or(name, |(path, _)| path)),
        }
    }
}

/// A place in an executable's code.
#[derive(Clone, Copy)]
pub(crate) struct Place {
    /// As it was before any move to a stub.
    pub address: u64,
    pub rule: Option<unwind::Rule>,
    /// Those of its function.
    start: u64,
    name: Option<&'static str>,
}

impl Place {
    /// Adds its function to a hash, by its name if it has one.
    pub fn function_hash(&self, hash: u64) -> u64 {
        let start = self.start.to_le_bytes();
        xxhash_rust::xxh3::xxh3_64_with_seed(self.name.map_or(&start, str::as_bytes), hash)
    }
}
