// Two functions take equal turns, and call each other through pointers in tail position.
static volatile long turns;
static void ask(void), answer(void);
static void (*volatile after_asking)(void) = answer, (*volatile after_answering)(void) = ask;

__attribute__((noipa)) static void ask(void) {
    for (int turn = 0; turn < 500000; turn++) turns++;
    after_asking();
}

__attribute__((noipa)) static void answer(void) {
    for (int turn = 0; turn < 500000; turn++) turns++;
    after_answering();
}

int main(void) { ask(); }
