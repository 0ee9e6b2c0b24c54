//! `probe ADDRESS PORT [PATH]` succeeds if it can connect, and if a GET of that path then has a
//! status from 200 to 399. Those are the probes of Kubernetes, which need nothing in an image.

const READ: u64 = 0;
const SOCKET: u64 = 41;
const CONNECT: u64 = 42;
const SENDTO: u64 = 44;
const SETSOCKOPT: u64 = 54;
const AF_INET: u64 = 2;
const SOCK_STREAM: u64 = 1;
const SOL_SOCKET: u64 = 1;
const SO_RCVTIMEO: u64 = 20;
const MSG_NOSIGNAL: u64 = 0x4000;
const PATIENCE_SECONDS: u64 = 5;

core::arch::global_asm!(
    ".globl _start",
    "_start: mov rdi, [rsp]",
    "lea rsi, [rsp + 8]",
    "call {}",
    "xor eax, 1",
    "movzx edi, al",
    "mov eax, 231", // exit_group
    "syscall",
    sym succeeds,
);

fn call(number: u64, [a, b, c, d, e]: [u64; 5]) -> i64 {
    let result;
    // SAFETY: the simulator checks the addresses that it is given.
    unsafe {
        core::arch::asm!(
            "syscall",
            inlateout("rax") number => result,
            in("rdi") a, in("rsi") b, in("rdx") c, in("r10") d, in("r8") e, in("r9") 0u64,
            out("rcx") _, out("r11") _,
        );
    }
    result
}

fn address_of<T: ?Sized>(value: *const T) -> u64 {
    value.expose_provenance() as u64
}

fn text(start: *const u8) -> &'static [u8] {
    // SAFETY: an argument ends with a zero. A volatile read keeps this from becoming `strlen`.
    unsafe {
        let length = (0..).take_while(|&index| start.add(index).read_volatile() != 0).count();
        core::slice::from_raw_parts(start, length)
    }
}

fn number(digits: &[u8]) -> u64 {
    digits.iter().fold(0, |sum, digit| sum * 10 + u64::from(digit & 15))
}

extern "C" fn succeeds(count: usize, arguments: *const *const u8) -> bool {
    // SAFETY: the kernel has put so many there.
    let &[_, host, port, ref path @ ..] = (unsafe { core::slice::from_raw_parts(arguments, count) })
    else {
        return false;
    };
    let ip = text(host).split(|&byte| byte == b'.').fold(0, |ip, part| ip << 8 | number(part));
    let peer = [(AF_INET << 56 | number(text(port)) << 32 | ip).to_be(), 0];
    let socket = call(SOCKET, [AF_INET, SOCK_STREAM, 0, 0, 0]) as u64;
    if call(CONNECT, [socket, address_of(&peer), 16, 0, 0]) != 0 {
        return false;
    }
    let &[path] = path else { return true };
    call(SETSOCKOPT, [socket, SOL_SOCKET, SO_RCVTIMEO, address_of(&[PATIENCE_SECONDS, 0]), 16]);
    let request: [&[u8]; 7] = [
        b"GET ",
        text(path),
        b" HTTP/1.1\r\nHost: ",
        text(host),
        b":",
        text(port),
        b"\r\nConnection: close\r\n\r\n",
    ];
    for part in &request {
        call(SENDTO, [socket, address_of(*part), part.len() as u64, MSG_NOSIGNAL, 0]);
    }
    // It reads to the end, since a server may take a reset for an error.
    let (mut buffer, mut so_far, mut status) = ([0u8; 64], 0, 0);
    loop {
        let read = call(READ, [socket, address_of(&raw mut buffer), 64, 0, 0]);
        if read <= 0 {
            return matches!(status, b'2' | b'3');
        }
        for &byte in buffer.iter().take(read as usize) {
            status = if so_far == "HTTP/1.1 ".len() { byte } else { status };
            so_far += 1;
        }
    }
}
