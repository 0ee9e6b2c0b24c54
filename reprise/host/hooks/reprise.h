/* reprise's hooks for C and C++. Copy this file into your project; docs/reprise/hooks.md is its manual.
 *
 * Compile with -DREPRISE_HOOKS for a hunt. Without that, the hooks are compiled out, and only
 * REPRISE_ALWAYS is left, as an assertion. Each name must be a string literal.
 *
 *     if (REPRISE_BUGGIFY("flush.comes_early")) flush();
 *     REPRISE_SOMETIMES(queue->length == CAPACITY, "the queue is full");
 *     REPRISE_ALWAYS(applied <= committed, "only committed entries are applied");
 *     REPRISE_MARGIN("free_slots", CAPACITY - queue->length);
 *
 * SPDX-License-Identifier: Apache-2.0
 */
#ifndef REPRISE_H
#define REPRISE_H

#include <stdio.h>
#include <stdlib.h>

#define REPRISE_ABORT_(name) (fprintf(stderr, "invariant broken: %s\n", name), abort())

#if defined(REPRISE_HOOKS) && defined(__linux__) && defined(__x86_64__)

struct reprise_text { const char *bytes; unsigned long length; };
struct reprise_hook { unsigned long kind; struct reprise_text name, file, condition; unsigned long line; };
enum { REPRISE_DECLARE_, REPRISE_REACH_ };
enum { REPRISE_SOMETIMES_, REPRISE_BUGGIFY_, REPRISE_ALWAYS_, REPRISE_MARGIN_ };

/* Outside the simulator this gives a negative number. It leaves errno alone. */
static __inline__ long reprise_call(long verb, const struct reprise_hook *hook, unsigned long value) {
    long answer;
    /* By the number just before the call, the simulator can tell that it is no way out of a loop. */
    __asm__ volatile("{movl $0x7e5703, %%eax|mov eax, 0x7e5703}\n\tsyscall"
                     : "=&a"(answer) : "D"(verb), "S"(hook), "d"(value) : "rcx", "r11", "memory");
    return answer;
}

#define REPRISE_TEXT_(text) { "" text, sizeof(text) - 1 }
#define REPRISE_HOOK_(kind, name, condition) \
    { kind, REPRISE_TEXT_(name), REPRISE_TEXT_(__FILE__), REPRISE_TEXT_(condition), __LINE__ }

/* Every hook is declared as the program starts, so that a hunt can list those that it never reaches. */
#ifdef __cplusplus

template <class Site> struct reprise_declared { static const long answer; };
template <class Site> const long reprise_declared<Site>::answer = reprise_call(REPRISE_DECLARE_, Site::hook(), 0);

#define REPRISE_AT_(kind, name, condition) __extension__ ({ \
    struct reprise_site { static const reprise_hook *hook() { \
        static const reprise_hook hook = REPRISE_HOOK_(kind, name, condition); return &hook; } }; \
    (void)&reprise_declared<reprise_site>::answer; reprise_site::hook(); })

#else

/* The linker gathers the hooks of all files, and each file has a copy of this function. */
#pragma GCC visibility push(hidden)
extern struct reprise_hook __start_reprise_hooks[] __attribute__((weak)), __stop_reprise_hooks[] __attribute__((weak));
int reprise_has_declared __attribute__((weak));
#pragma GCC visibility pop

__attribute__((constructor)) static void reprise_declare_all(void) {
    const struct reprise_hook *hook = __start_reprise_hooks;
    if (reprise_has_declared++) return;
    while (hook != __stop_reprise_hooks) reprise_call(REPRISE_DECLARE_, hook++, 0);
}

#define REPRISE_AT_(kind, name, condition) __extension__ ({ \
    static struct reprise_hook reprise_site __attribute__((used, aligned(8), section("reprise_hooks"))) = \
        REPRISE_HOOK_(kind, name, condition); &reprise_site; })

#endif

#define REPRISE_REACH_AT_(kind, name, condition, value) \
    reprise_call(REPRISE_REACH_, REPRISE_AT_(kind, name, condition), value)

#define REPRISE_BUGGIFY(name) (REPRISE_REACH_AT_(REPRISE_BUGGIFY_, name, "", 0) == 1)
#define REPRISE_SOMETIMES(condition, name) \
    do { if (condition) REPRISE_REACH_AT_(REPRISE_SOMETIMES_, name, "", 0); } while (0)
#define REPRISE_MARGIN(name, value) ((void)REPRISE_REACH_AT_(REPRISE_MARGIN_, name, "", value))
#define REPRISE_ALWAYS(condition, name) do { \
    const int reprise_holds = !!(condition); \
    if (REPRISE_REACH_AT_(REPRISE_ALWAYS_, name, #condition, reprise_holds) < 0 && !reprise_holds) \
        REPRISE_ABORT_(name); } while (0)

#else

/* By this text, a hunt tells that it was given a program whose sites cannot fire. */
#define REPRISE_BUGGIFY(name) __extension__ ({ \
    static const char reprise_mark[] __attribute__((used)) = "\0reprise: uses buggify"; 0; })
#define REPRISE_SOMETIMES(condition, name) ((void)(0 && (condition)))
#define REPRISE_MARGIN(name, value) ((void)(0 && (value)))
#define REPRISE_ALWAYS(condition, name) do { if (!(condition)) REPRISE_ABORT_(name); } while (0)

#endif
#endif
