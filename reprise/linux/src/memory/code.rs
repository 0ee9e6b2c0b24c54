//! Which of a process's pages may run, and which must run from [copies](super::copies).

use super::{AddressSpace, Handling, Module, may_access_shared_memory};
use crate::sys::PAGE;
use crate::sys::pages::{self, Access};
use crate::sys::switch::Registers;
use iced_x86::{Code, Decoder, Instruction};

/// So many faults cost about as much as copying the compiled code that a runtime uses.
const FETCH_FAULTS_MAX: u64 = 300_000;

impl AddressSpace {
    pub fn count_fetch_fault(&mut self) {
        self.fetch_faults += 1;
        if self.fetch_faults == FETCH_FAULTS_MAX {
            self.arena.unlink(self.id, &(0..u64::MAX));
        }
    }

    /// Whether its compiled code is worth copying too.
    pub fn faults_often(&self) -> bool {
        self.fetch_faults >= FETCH_FAULTS_MAX
    }

    pub fn may_run(&self, page: u64) -> bool {
        self.marks.runnable.contains(page) && self.check(page, 1, false).is_ok()
    }

    /// Whether a page is a file's code that always may run.
    pub fn is_rewritten(&self, page: u64) -> bool {
        self.has_constants_in(&(page..page + PAGE)) && !self.is_doubtful(page)
    }

    /// Whether a page is known to hold code that must not run freely.
    pub fn is_doubtful(&self, page: u64) -> bool {
        let by_loader = |it: &Module| {
            it.executable.doubtful_pages.contains(&(page - it.base))
                && self.has_constants_in(&(page..page + PAGE))
        };
        self.doubtful.contains(page) || self.module_at(page).is_some_and(by_loader)
    }

    /// Whether a page has been searched, and the program itself has not stored to it since.
    pub fn is_guarded(&self, page: u64) -> bool {
        self.searched.contains(page)
    }

    /// Sends a thread to a copy of `code`, which is where it stands, if one can be made.
    pub fn enter_copy(
        &self,
        registers: &mut Registers,
        code: &[u8],
        handling: Handling,
    ) -> Option<()> {
        self.arena.enter_copy(self.id, registers, code, handling, &|it| self.access_of(it))
    }

    /// The access that an instruction makes, or that the stub which it begins does, at its original address.
    pub fn access_of(&self, it: &Instruction) -> Option<Instruction> {
        match self.module_at(it.ip()) {
            Some(Module { base, executable }) if executable.is_stub(it.ip() - base) => {
                let (stub, site) = executable.stub_of_one_instruction(it.ip() - base)?;
                let mut code = vec![0; (stub.end - stub.start) as usize];
                pages::read(it.ip(), &mut code);
                let mut code = Decoder::with_ip(64, &code, it.ip(), 0).into_iter();
                let mut access = code.find(may_access_shared_memory)?;
                // An exchange has become a load and a store.
                if let Some(store) = code.next().filter(may_access_shared_memory) {
                    access = store;
                    access.set_code(Code::Xchg_rm64_r64);
                }
                access.set_ip(base + site);
                Some(access)
            }
            _ => may_access_shared_memory(it).then_some(*it),
        }
    }

    pub fn was_locked(&self, site: u64) -> bool {
        self.module_at(site).is_some_and(|it| it.executable.was_locked(site - it.base))
    }

    /// Whether a page holds a file's rewritten code, or what the rewriter has added to it.
    pub fn is_settled_code(&self, page: u64) -> bool {
        if self.may_run(page) { self.is_rewritten(page) } else { self.is_added_code(page) }
    }

    /// Whether a page holds the rewriter's stubs or relays.
    fn is_added_code(&self, page: u64) -> bool {
        self.modules.iter().any(|Module { base, executable }| {
            let at = page.wrapping_sub(*base);
            executable.is_stub(at) || executable.relay_pages().is_some_and(|it| it.contains(&at))
        })
    }

    /// Records the search of a page, which holds until its bytes or its protection next change.
    pub fn guard_code(&mut self, page: u64, is_doubtful: bool) {
        if self.access_at(page) == Access::All {
            self.protect(page..page + PAGE, Access::Guarded);
        }
        self.searched.set(page..page + PAGE, true);
        if is_doubtful {
            self.doubtful.set(page..page + PAGE, true);
        } else {
            self.protect_really(page..page + PAGE, Access::Code);
        }
    }

    /// Lets a page run, and be written if the program may write it, or ends that again.
    pub fn open_for_stepping(&self, page: u64, opens: bool) {
        let access = match self.access_at(page) {
            usual if !opens => usual,
            Access::All | Access::Guarded => Access::WritableCode,
            _ => Access::Code,
        };
        self.protect_really(page..page + PAGE, access);
    }
}
