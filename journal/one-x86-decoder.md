# One x86 decoder

Counting a handler's instructions had its own decoder of 182 lines, on the guess that a whole disassembler "would add much to the compile time of every system".

Measured with `iced-x86`'s decoder in an otherwise empty optimised program: 6.7 s of CPU to compile, once for each target folder and beside `syn` and `serde`, and 150 KB of code.
Its tables take 0.6 ms to build. That allocates, so it is done before counting begins, and not in the signal handler. The guess was wrong, and our decoder is deleted.

The encoder is not used. It allocates for each instruction, and a copy needs only one displacement changed.
