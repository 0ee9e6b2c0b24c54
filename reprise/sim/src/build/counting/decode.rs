//! Just enough of x86-64's encoding to copy an instruction: its length, and what it refers to.
//! A whole disassembler would add much to the compile time of every system.

const LENGTH_MAX: usize = 15;

#[derive(Clone, Copy, Default)]
pub struct Instruction {
    pub bytes: [u8; LENGTH_MAX],
    pub length: usize,
    /// How many prefixes it has, apart from REX.
    prefixes: usize,
    pub rex: u8,
    /// With 0x0f00 added for the two-byte ones. Zero for the longer ones, and for AVX.
    pub opcode: u16,
    /// Where its ModRM byte is.
    pub modrm: Option<usize>,
    /// The length of the constant or the branch's distance that ends it.
    immediate: usize,
}

impl Instruction {
    /// Takes no more bytes than the instruction has. Gives `None` for what compiled code does not go
    /// on from, such as `ud2`, or does not use.
    pub fn decode(code: impl Iterator<Item = u8>) -> Option<Instruction> {
        let mut reader = Reader { code, read: Instruction::default() };
        let mut first = reader.byte()?;
        while matches!(first, 0x26 | 0x2e | 0x36 | 0x3e | 0x64..=0x67 | 0xf0 | 0xf2 | 0xf3) {
            reader.read.prefixes += 1;
            first = reader.byte()?;
        }
        if first & 0xf0 == 0x40 {
            (reader.read.rex, first) = (first, reader.byte()?);
        }
        let (has_modrm, mut immediate) = reader.opcode(first)?;
        if has_modrm {
            reader.operand()?;
        }
        match (reader.read.opcode, reader.read.extension()) {
            (0xf6 | 0xf7, 2..) => immediate = 0,
            (0x8f | 0xc6 | 0xc7, 1..) | (0xff, 3 | 5 | 7) => return None,
            _ => {}
        }
        reader.skip(immediate)?;
        Some(Instruction { immediate, ..reader.read })
    }

    pub fn prefixes(&self) -> &[u8] {
        &self.bytes[..self.prefixes]
    }

    pub fn is_wide(&self) -> bool {
        self.rex & 8 != 0
    }

    /// The middle field of ModRM, which is part of some opcodes.
    pub fn extension(&self) -> u8 {
        self.modrm.map_or(0, |at| self.bytes[at] >> 3 & 7)
    }

    /// Where its displacement is, if that counts from the next instruction.
    pub fn relative_operand(&self) -> Option<usize> {
        self.modrm.filter(|&at| self.bytes[at] & 0xc7 == 5).map(|at| at + 1)
    }

    /// How far a direct branch goes, from the next instruction.
    pub fn distance(&self) -> i64 {
        match self.bytes[self.length - self.immediate..self.length] {
            [byte] => byte.cast_signed().into(),
            [a, b, c, d] => i32::from_le_bytes([a, b, c, d]).into(),
            _ => 0,
        }
    }
}

struct Reader<I> {
    code: I,
    read: Instruction,
}

impl<I: Iterator<Item = u8>> Reader<I> {
    fn byte(&mut self) -> Option<u8> {
        let place = self.read.bytes.get_mut(self.read.length)?;
        *place = self.code.next()?;
        self.read.length += 1;
        Some(*place)
    }

    fn skip(&mut self, count: usize) -> Option<()> {
        (0..count).try_for_each(|_| self.byte().map(drop))
    }

    /// Reads the rest of the opcode. Says whether ModRM follows, and how long a constant.
    fn opcode(&mut self, first: u8) -> Option<(bool, usize)> {
        let map = match first {
            0x0f => return self.after_escape(),
            0xc5 => self.skip(1).map(|()| 1)?,
            0xc4 => self.byte().and_then(|it| self.skip(1).map(|()| it & 0x1f))?,
            0x62 => self.byte().and_then(|it| self.skip(2).map(|()| it & 7))?,
            _ => return self.one_byte(first),
        };
        match (map, self.byte()?) {
            (1, 0x77) => Some((false, 0)),
            (1, 0x70..=0x73 | 0xc2 | 0xc4..=0xc6) | (3, _) => Some((true, 1)),
            (1 | 2 | 5 | 6, _) => Some((true, 0)),
            _ => None,
        }
    }

    fn one_byte(&mut self, opcode: u8) -> Option<(bool, usize)> {
        self.read.opcode = opcode.into();
        let (is_wide, prefixes) = (self.read.is_wide(), self.read.prefixes());
        let word = if prefixes.contains(&0x66) && !is_wide { 2 } else { 4 };
        Some(match opcode {
            ..0x40 => match opcode & 7 {
                0..=3 => (true, 0),
                4 => (false, 1),
                5 => (false, word),
                _ => return None,
            },
            0x50..=0x5f | 0x90..=0x99 | 0x9b..=0x9f | 0xa4..=0xa7 | 0xaa..=0xaf => (false, 0),
            0xc3 | 0xc9 | 0xd7 | 0xf5 | 0xf8 | 0xf9 | 0xfc | 0xfd => (false, 0),
            0x6a | 0x70..=0x7f | 0xa8 | 0xb0..=0xb7 | 0xe0..=0xe3 | 0xeb => (false, 1),
            0xb8..=0xbf if is_wide => (false, 8),
            0x68 | 0xa9 | 0xb8..=0xbf => (false, word),
            0xe8 | 0xe9 => (false, 4),
            0xa0..=0xa3 => (false, if prefixes.contains(&0x67) { 4 } else { 8 }),
            0x63 | 0x84..=0x8f | 0xd0..=0xd3 | 0xd8..=0xdf | 0xfe | 0xff => (true, 0),
            0x6b | 0x80 | 0x83 | 0xc0 | 0xc1 | 0xc6 | 0xf6 => (true, 1),
            0x69 | 0x81 | 0xc7 | 0xf7 => (true, word),
            _ => return None,
        })
    }

    fn after_escape(&mut self) -> Option<(bool, usize)> {
        let second = self.byte()?;
        if matches!(second, 0x38 | 0x3a) {
            return self.skip(1).map(|()| (true, (second == 0x3a).into()));
        }
        self.read.opcode = 0x0f00 | u16::from(second);
        Some(match second {
            0x05 | 0x31 | 0x77 | 0xa2 | 0xc8..=0xcf => (false, 0),
            0x80..=0x8f => (false, 4),
            0x70..=0x73 | 0xa4 | 0xac | 0xba | 0xc2 | 0xc4..=0xc6 => (true, 1),
            0x04..=0x0c | 0x0e | 0x0f | 0x20..=0x27 | 0x30..=0x3f | 0x78 | 0x79 => return None,
            0xa0 | 0xa1 | 0xa6..=0xaa | 0xb9 | 0xff => return None,
            _ => (true, 0),
        })
    }

    /// Reads ModRM, and the rest of the address that it begins.
    fn operand(&mut self) -> Option<()> {
        self.read.modrm = Some(self.read.length);
        let modrm = self.byte()?;
        let mode = modrm >> 6;
        let base = if mode != 3 && modrm & 7 == 4 { self.byte()? & 7 } else { modrm & 7 };
        self.skip(match (mode, base) {
            (0, 5) | (2, _) => 4,
            (1, _) => 1,
            _ => 0,
        })
    }
}

#[test]
fn lengths_and_relative_operands_agree_with_a_disassembler() {
    let (mut rng, mut compared) = (crate::Rng::new(1), 0);
    let starts: [&[u8]; 8] =
        [&[], &[0x0f], &[0x66], &[0x48], &[0x66, 0x0f], &[0xf3, 0x48, 0x0f], &[0xc4], &[0x62]];
    for start in starts.repeat(40_000) {
        let code: Vec<u8> =
            start.iter().copied().chain((0..LENGTH_MAX).map(|_| rng.below(256) as u8)).collect();
        let theirs = iced_x86::Decoder::new(64, &code, 0).decode();
        let ours = Instruction::decode(code.iter().copied());
        let Some(ours) = ours.filter(|_| !theirs.is_invalid()) else { continue };
        assert_eq!(ours.length, theirs.len(), "{code:02x?}");
        let is_relative = ours.relative_operand().is_some();
        let ignores_operand = theirs.memory_size() == iced_x86::MemorySize::Unknown;
        assert!(is_relative == theirs.is_ip_rel_memory_operand() || ignores_operand, "{code:02x?}");
        compared += 1;
    }
    assert!(compared > 130_000, "{compared}");
}
