# Addresses outside a process's slot

## Problem

A process has 256 GiB of the simulator's address space. MariaDB reserves 8 TiB. tcmalloc hints at regions of 1 GiB, and gives up if it never gets one.

## Options

- **Real room for each reservation.** Sixteen machines would need all 128 TiB.
- **An overhang.** A reservation is only a number until it is given access. Its start lies in the slot, and giving access to the rest is `unsupported`. Chosen.
- **Follow every hint that is free.** Go hints at 64 MiB arenas and V8 at random pages, and both cope with a refusal. Following them would change every saved
  run of such programs. Each small piece would also be one more range to move at a switch.
- **Lend whole aligned GiB,** the unit in which the arena already moves memory, from the unused addresses between 1 and 16 TiB. Chosen.

Processes that want the same GiB could take turns, as forked ones do. That was not built: the second gets another address, and is `unsupported` if it then fails.

## MongoDB 8

The real program needed two things more. Its tcmalloc asks for 2 MiB with `MAP_FIXED_NOREPLACE`, so that flag now borrows the whole GiB around a request. That alone was the first guess, and only the third node still failed.
The disassembly showed why: bits 42 to 44 of an address are a tag, and ordinary memory has tag 4. That is 16 to 20 TiB, which happens to hold the first two nodes' slots. It is also 80 to 84 TiB, which was unused and is now lent.
Lending above the slots broke two places that took every higher address for the slot's own. Then tcmalloc tried `MADV_REMOVE` on private memory, which Linux refuses.
