//! Sends calls of some library functions to the build's wrappers, which say why in its own `diverted.rs`.

use super::cpuid::{JUMP, JUMP_BYTES, branch, divert, stub, with_neighbours};
use super::functions::Function;
use iced_x86::Instruction;

const STUBS: &str = "reprise_diverted_stubs";

/// Each function, and its wrapper. None is generic or inlined.
const WRAPPERS: [(&str, &str); 3] = [
    ("std::sys::sync::once::futex::Once::call", "reprise_once"),
    ("once_cell::imp::initialize_or_wait", "reprise_once"),
    ("std::process::exit", "reprise_exit"),
];

/// `lea r9, [rip + 5]`: the sixth argument is the code after the next jump.
const PASS_REST: [u8; 7] = [0x4c, 0x8d, 0x0d, JUMP_BYTES as u8, 0, 0, 0];

pub fn wrap(executable: &mut [u8], functions: &[Function]) {
    let named = |name| functions.iter().find(|function| function.name == name);
    let Some(room) = named(STUBS) else { return };
    let mut stubs = Vec::new();
    for (function, wrapper) in functions.iter().filter_map(|it| Some((it, named(wrapper_of(it)?)?)))
    {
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

fn wrapper_of(function: &Function) -> Option<&'static str> {
    let is_it = |path: &str| {
        // Demangling every name would take longer than all the rest.
        path.rsplit("::").take(2).all(|part| function.name.contains(part))
            && addr2line::demangle_auto(function.name.as_str().into(), None).replace(['<', '>'], "")
                == path
    };
    WRAPPERS.into_iter().find(|(path, _)| is_it(path)).map(|(_, wrapper)| wrapper)
}
