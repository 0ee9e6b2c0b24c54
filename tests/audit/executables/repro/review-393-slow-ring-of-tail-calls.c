// Two functions each call themselves through a pointer a million times, and then the other.
static volatile long turns;
void first(void), second(void);
void (*volatile states[])(void) = {first, second};

__attribute__((noipa)) void first(void) { states[++turns % 1000000 == 0](); }
__attribute__((noipa)) void second(void) { states[++turns % 1000000 != 0](); }

int main(void) { first(); }
