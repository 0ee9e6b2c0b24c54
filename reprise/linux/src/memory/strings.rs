//! A program's strings, which need not be UTF-8, as Rust's.
//!
//! A byte that is not valid stands as one of the last private-use characters, so that two names
//! which differ in such bytes stay apart.

const ESCAPES: u32 = 0x10_ff00;

fn escaped_byte(character: char) -> Option<u8> {
    u32::from(character).checked_sub(ESCAPES).map(|byte| byte as u8)
}

/// The string by which the simulator knows a name or a path.
pub fn from_bytes(bytes: &[u8]) -> String {
    let escape = |&byte: &u8| char::from_u32(ESCAPES + u32::from(byte)).expect("it is in range");
    let mut string = String::with_capacity(bytes.len());
    for chunk in bytes.utf8_chunks() {
        for character in chunk.valid().chars() {
            match escaped_byte(character) {
                None => string.push(character),
                Some(_) => string.extend(character.to_string().as_bytes().iter().map(escape)),
            }
        }
        string.extend(chunk.invalid().iter().map(escape));
    }
    string
}

/// The bytes that the program knows a string by.
pub fn raw_bytes(string: &str) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(string.len());
    for character in string.chars() {
        match escaped_byte(character) {
            Some(byte) => bytes.push(byte),
            None => bytes.extend(character.encode_utf8(&mut [0; 4]).bytes()),
        }
    }
    bytes
}
