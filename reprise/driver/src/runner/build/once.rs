//! Sends the first use of each lazy value through the build, which says why in its own `once.rs`.

use super::cpuid::{JUMP, JUMP_BYTES, branch, divert, stub, with_neighbours};
use super::functions::Function;
use iced_x86::Instruction;

const WRAPPER: &str = "reprise_once";
const STUBS: &str = "reprise_once_stubs";

/// The functions that run initialisers. None is generic or inlined. `lazy_static` uses the first.
const INITIALISERS: [&str; 2] =
    ["std::sys::sync::once::futex::Once::call", "once_cell::imp::initialize_or_wait"];

/// `lea r9, [rip + 5]`: the sixth argument is the code after the next jump.
const PASS_REST: [u8; 7] = [0x4c, 0x8d, 0x0d, JUMP_BYTES as u8, 0, 0, 0];

pub fn wrap(executable: &mut [u8], functions: &[Function]) {
    let named = |name| functions.iter().find(|function| function.name == name);
    let (Some(wrapper), Some(room)) = (named(WRAPPER), named(STUBS)) else { return };
    let mut stubs = Vec::new();
    for function in functions.iter().filter(|it| it.name.contains("once") && initialises(it)) {
        let instructions: Vec<Instruction> = function.decode(executable).into_iter().collect();
        let start = room.address + stubs.len() as u64;
        let jump = start + PASS_REST.len() as u64;
        if let Some(moved) = with_neighbours(&instructions, 0, 0).map(|it| &instructions[it])
            && let Some(rest) = stub(moved, jump + JUMP_BYTES as u64, 0)
            && let whole = [&PASS_REST[..], &branch(JUMP, jump, wrapper.address), &rest].concat()
            && stubs.len() + whole.len() <= room.bytes.len()
        {
            stubs.extend(whole);
            divert(&mut executable[function.bytes.clone()], moved, start);
        }
    }
    executable[room.bytes.clone()][..stubs.len()].copy_from_slice(&stubs);
}

fn initialises(function: &Function) -> bool {
    let name = addr2line::demangle_auto(function.name.as_str().into(), None);
    INITIALISERS.contains(&&*name.replace(['<', '>'], ""))
}
