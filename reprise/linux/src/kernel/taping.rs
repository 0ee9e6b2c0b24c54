//! Records a machine's [start](crate::starts), or replays it.

use super::{Kernel, Running};
use crate::starts::{Mode, Stretch};
use crate::sys::switch::Exit;

impl Kernel {
    pub(super) fn stop_taping(&self) {
        let processes = self.processes.iter().filter(|_| !self.is_halted);
        self.tape.stop(|| processes.map(|it| it.1.memory.save()).collect());
    }

    #[cold]
    pub(super) fn end_taped_event(&mut self) {
        let processes = self.processes.iter_mut();
        self.tape.end_event(|saved| {
            processes.zip(saved).for_each(|(it, saved)| it.1.memory.restore(saved))
        });
        self.is_halted |= crate::starts::is_void();
    }
}

impl Drop for Kernel {
    fn drop(&mut self) {
        self.stop_taping();
    }
}

impl Running<'_> {
    #[cold]
    pub(super) fn taped(&mut self, run: impl FnOnce(&mut Self) -> Exit) -> Exit {
        let registers = self.thread().general_registers();
        let counters = self.counters().map(|it| *it);
        self.tape.note_input(self.clock.wall(), bytemuck::bytes_of(&registers));
        self.tape.note_input(self.current as u64, bytemuck::bytes_of(&counters));
        if self.tape.mode.get() == Mode::Replaying {
            let Some(stretch) = self.tape.replay() else { return Exit::Syscall32 };
            self.thread().registers = stretch.registers;
            self.counters().into_iter().zip(stretch.counters).for_each(|(it, value)| *it = value);
            self.arena.processor.set_clock_reads(self.clock.reading - self.clock.offered);
            return stretch.exit;
        }
        self.tape.mode.set(Mode::Off);
        let exit = run(self);
        self.tape.mode.set(Mode::Recording);
        let (registers, counters) =
            (self.thread().registers.clone(), self.counters().map(|it| *it));
        self.tape.record(Stretch { exit, registers, counters });
        exit
    }
}
