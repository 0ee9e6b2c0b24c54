/* A node with one hook of each kind. Its argument names its mistake. It is valid C and C++. */
#include "reprise.h"
#include <string.h>
#include <sys/random.h>
#include <unistd.h>

int main(int count, char **arguments) {
    const char *mistake = count > 1 ? arguments[1] : "";
    if (count > 9) {
        REPRISE_SOMETIMES(1, "never.reached");
        REPRISE_ALWAYS(count > 9, "never.checked");
        if (REPRISE_BUGGIFY("never.asked")) return 1;
    }
    int is_half_done = !strcmp(mistake, "window") && access("begun", F_OK) == 0;
    REPRISE_ALWAYS(!is_half_done, "updates are whole");
    unsigned char luck = 0;
    if (!strcmp(mistake, "varied_margin") && getrandom(&luck, 1, 0) != 1) return 1;
    for (;;) {
        int is_early = REPRISE_BUGGIFY("flush.comes_early");
        if (REPRISE_BUGGIFY("flush.is_harmless")) usleep(1000);
        REPRISE_SOMETIMES(is_early, "flush.was_early");
        REPRISE_MARGIN("room", 1ul << luck % 40);
        REPRISE_ALWAYS(!is_early || strcmp(mistake, "early"), "a flush has work");
        fclose(fopen("begun", "w"));
        REPRISE_SOMETIMES(1, "update.begun");
        unlink("begun");
        usleep(50000);
    }
}
