//! Walks a thread's stack with a file's unwinding tables, or else by frame pointers, as for Go.

use super::elf::Elf;
use gimli::{
    BaseAddresses, CfaRule, CieOrFde, EhFrame, EhFrameOffset, EndianSlice, LittleEndian,
    RegisterRule, UnwindContext, UnwindSection, X86_64,
};
use std::ops::Range;

/// The registers that unwinding needs.
#[derive(Clone, Copy)]
pub(crate) struct Frame {
    pub rip: u64,
    pub rsp: u64,
    pub rbp: u64,
}

pub(super) struct Unwinder {
    tables: EhFrame<EndianSlice<'static, LittleEndian>>,
    bases: BaseAddresses,
    /// The code that each entry describes, and its offset, in order of address.
    entries: Vec<(Range<u64>, usize)>,
}

impl Unwinder {
    pub fn new(elf: &Elf<'static>, entries: Vec<(Range<u64>, usize)>) -> Unwinder {
        let (address, bytes) = elf.section(".eh_frame").unwrap_or_default();
        let tables = EhFrame::new(bytes, LittleEndian);
        let bases = BaseAddresses::default().set_eh_frame(address);
        Unwinder { tables, bases, entries }
    }

    pub fn find_entries(elf: &Elf<'static>) -> Vec<(Range<u64>, usize)> {
        let Unwinder { tables, bases, mut entries } = Unwinder::new(elf, Vec::new());
        let mut all = tables.entries(&bases);
        while let Ok(Some(entry)) = all.next() {
            if let CieOrFde::Fde(partial) = entry
                && let Ok(entry) = partial.parse(EhFrame::cie_from_offset)
            {
                entries.push((entry.initial_address()..entry.end_address(), entry.offset()));
            }
        }
        entries.sort_by_key(|(range, _)| range.start);
        entries
    }

    pub fn rule_at(&self, address: u64) -> Option<Rule> {
        let before = &self.entries[..self.entries.partition_point(|it| it.0.start <= address)];
        let Some((_, offset)) = before.last().filter(|it| it.0.contains(&address)) else {
            return Some(Rule::FramePointer);
        };
        let entry = self
            .tables
            .fde_from_offset(&self.bases, EhFrameOffset(*offset), EhFrame::cie_from_offset)
            .ok()?;
        if entry.is_signal_trampoline() {
            return Some(Rule::Signal);
        }
        let mut context = UnwindContext::new();
        let row =
            entry.unwind_info_for_address(&self.tables, &self.bases, &mut context, address).ok()?;
        let (is_from_rbp, top) = match *row.cfa() {
            CfaRule::RegisterAndOffset { register: X86_64::RSP, offset } => (false, offset),
            CfaRule::RegisterAndOffset { register: X86_64::RBP, offset } => (true, offset),
            _ => return None,
        };
        let saved = |register| match row.register(register) {
            RegisterRule::Offset(offset) => Some(offset),
            _ => None,
        };
        Some(Rule::Table { is_from_rbp, top, rip: saved(X86_64::RA)?, rbp: saved(X86_64::RBP) })
    }
}

/// How to find the caller of a frame.
#[derive(Clone, Copy)]
pub(crate) enum Rule {
    FramePointer,
    /// The stack holds the `ucontext_t` of the code that a signal interrupted.
    Signal,
    /// The frame's top is an offset from a register, and the saved registers are offsets from that.
    Table {
        is_from_rbp: bool,
        top: i64,
        rip: i64,
        rbp: Option<i64>,
    },
}

impl Rule {
    pub fn caller(self, frame: Frame, read: impl Fn(u64) -> Option<u64>) -> Option<Frame> {
        match self {
            Rule::FramePointer => {
                let (rip, rbp) = (read(frame.rbp.checked_add(8)?)?, read(frame.rbp)?);
                Some(Frame { rip, rsp: frame.rbp + 16, rbp })
            }
            Rule::Signal => {
                let saved = |register: i32| read(frame.rsp + 40 + 8 * register as u64);
                let (rip, rsp) = (saved(libc::REG_RIP)?, saved(libc::REG_RSP)?);
                Some(Frame { rip: rip + 1, rsp, rbp: saved(libc::REG_RBP)? })
            }
            Rule::Table { is_from_rbp, top, rip, rbp } => {
                let rsp = if is_from_rbp { frame.rbp } else { frame.rsp }.wrapping_add_signed(top);
                let saved = |offset| read(rsp.wrapping_add_signed(offset));
                Some(Frame { rip: saved(rip)?, rsp, rbp: rbp.and_then(saved).unwrap_or(frame.rbp) })
            }
        }
    }
}
