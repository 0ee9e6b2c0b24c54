// The tester's own system calls, whose numbers Linux will never use. The next is `HOOK_CALL`.
const CHOOSE: u32 = 0x7e_5700;
const SDK_MESSAGE: u32 = 0x7e_5701;
const STOP_FAULTS: u32 = 0x7e_5702;
