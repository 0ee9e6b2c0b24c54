// The suites of conformance.c about what installed software relies on: links, scripts and users.
#include <grp.h>

static void put(const char *path, const char *text, int mode) {
    int file = open(path, O_CREAT | O_WRONLY | O_TRUNC, mode);
    write(file, text, strlen(text)), close(file);
}

static long contents(const char *path) {
    int file = open(path, O_RDONLY);
    return file < 0 ? -1 : read(file, buffer, 99) + close(file);
}

// A sum over the names and types in a directory, whatever their order.
static long listing(const char *path) {
    long sum = 0;
    DIR *directory = opendir(path);
    for (struct dirent *it; directory && (it = readdir(directory));) sum += 1000000 + it->d_name[0] * (it->d_type + 1);
    return directory ? sum + closedir(directory) : -1;
}

static void symbolic_links(void) {
    mkdir("d", 0755), mkdir("d/e", 0755), put("d/f", "data", 0644);
    SHOW(symlink("d/f", "file")), SHOW(symlink("d/e", "deep")), SHOW(symlink("gone", "dangling")), SHOW(symlink("loop", "loop"));
    SHOW(symlink("x", "file")), SHOW(symlink("", "empty")), SHOW(symlink("x", "new/")), SHOW(symlink("x", "gone/x"));
    TEXT(readlink("file", buffer, 99)), TEXT(readlink("file", buffer, 2)), TEXT(readlink("d", buffer, 9)), TEXT(readlink("gone", buffer, 9));
    TEXT(contents("file")), TEXT(contents("deep/../f")), TEXT(contents("loop")), TEXT(contents("dangling")), TEXT(contents("file/"));
    SHOW(lstat("file", &status)), SHOW(status.st_mode), SHOW(status.st_size), SHOW(stat("file", &status)), SHOW(status.st_mode);
    SHOW(lstat("deep/", &status)), SHOW(status.st_mode), SHOW(listing("."));
    SHOW(open("file", O_RDONLY | O_NOFOLLOW)), SHOW(open("deep", O_RDONLY | O_NOFOLLOW | O_DIRECTORY));
    SHOW(open("dangling", O_CREAT | O_EXCL, 0644)), SHOW(mkdir("dangling", 0755));
    put("dangling", "made", 0644), TEXT(contents("gone"));
    SHOW(chmod("file", 0600)), SHOW(stat("d/f", &status)), SHOW(status.st_mode);
    SHOW(link("file", "twin")), SHOW(lstat("twin", &status)), SHOW(status.st_mode), TEXT(contents("twin"));
    SHOW(linkat(AT_FDCWD, "file", AT_FDCWD, "hard", AT_SYMLINK_FOLLOW)), SHOW(lstat("hard", &status)), SHOW(status.st_mode);
    SHOW(rmdir("deep")), SHOW(unlink("deep/")), SHOW(rename("dangling", "file")), TEXT(contents("file")), TEXT(contents("d/f"));
    SHOW(unlink("file")), TEXT(contents("gone"));
    SHOW(chdir("deep")), SHOW(strcmp(strrchr(getcwd(buffer, 256), '/'), "/e"));

    int ends[2];
    pipe(ends), write(ends[1], "piped", 5), dup2(ends[0], 50), dup2(open("../f", O_RDONLY), 51);
    TEXT(contents("/dev/fd/50")), TEXT(contents("/proc/self/fd/51")), TEXT(contents("/dev/fd/52")), TEXT(contents("/proc/self/cwd/../f"));
    SHOW(lstat("/proc/self/exe", &status)), SHOW(S_ISLNK(status.st_mode)), SHOW(stat("/proc/self/exe", &status)), SHOW(S_ISREG(status.st_mode));
}

static int run_script(const char *text, int mode) {
    unlink("script"), put("script", text, mode);
    return ending_of(IN_CHILD(execl("./script", "name", "last", NULL), _exit(errno)));
}

static void scripts(void) {
    char own[4096] = {0};
    readlink("/proc/self/exe", own, sizeof own - 1), symlink(own, "own"), put("inner", "#!./own echo\n", 0755);
    SHOW(run_script("#!own echo\nrest", 0755)), SHOW(run_script("#! \t./own\t echo \n", 0755)), SHOW(run_script("#!inner two words", 0755));
    SHOW(run_script("#!own echo", 0644)), SHOW(run_script("#!gone", 0755)), SHOW(run_script("#!\n", 0755));
    SHOW(run_script("text", 0755)), SHOW(run_script("#!script", 0755)), SHOW(run_script("#!.", 0755));
}

// It prints the same for any two users without privileges.
static void users(void) {
    uid_t ids[3], own = getuid();
    put("closed", "x", 0);
    TEXT(contents("closed")), SHOW(access("closed", X_OK)), SHOW(chown("closed", 77, 77));
    SHOW(setgroups(2, (gid_t[]){9, 8}) ?: getgroups(3, ids) * 100 + ids[0]), SHOW(setuid(own)), SHOW(setuid(-1));
    unsigned header[2] = {0x20080522}, sets[6];
    for (int keeps = 0; keeps < 2; keeps++)
        ending_of(IN_CHILD(prctl(PR_SET_KEEPCAPS, keeps), SHOW(syscall(SYS_capget, header, sets)), SHOW(setuid(77)), SHOW(setgid(77)),
                           SHOW(syscall(SYS_capset, header, sets)), SHOW(setgid(77))));
    SHOW(setgid(77)), SHOW(getegid() == 77), SHOW(seteuid(77)), SHOW(getuid() == own), SHOW(setgid(78)), SHOW(seteuid(own));
    SHOW(setresuid(75, 76, 77)), SHOW(setreuid(76, 75)), SHOW(getresuid(ids, ids + 1, ids + 2));
    for (int at = 0; at < 3; at++) SHOW(ids[at] - own);
    SHOW(setuid(0)), SHOW(ending_of(IN_CHILD(_exit(geteuid() - own))));
}

// The directory starts with the files of `lab::INSTALLED`.
static void installed_files(void) {
    int reader = open("etc/a", O_RDONLY);
    SHOW(listing("etc")), TEXT(contents("link/a")), SHOW(stat("etc/a", &status)), SHOW(status.st_mode), SHOW(status.st_mtime);
    ino_t inode = status.st_ino;
    SHOW(chmod("etc/a", 0600)), SHOW(fstat(reader, &status)), SHOW(status.st_mode), SHOW(status.st_size);
    SHOW(write(open("link/a", O_WRONLY | O_APPEND), "+", 1)), TEXT(contents("etc/a")), TEXT(read(reader, buffer, 99));
    SHOW(stat("etc/a", &status)), SHOW(status.st_ino == inode);
    SHOW(mkdir("var/lib", 0755)), SHOW(open("etc/b", O_CREAT | O_EXCL, 0644)), SHOW(symlink("x", "etc/b")), SHOW(mkdir("etc/b/x", 0755));
    put("var/lib/new", "new", 0644), SHOW(listing("var/lib")), SHOW(rmdir("var/log")), SHOW(unlink("var/log")), SHOW(rmdir("etc/b"));
    SHOW(rename("etc/b", "etc/c")), TEXT(contents("etc/b")), TEXT(contents("etc/c")), SHOW(link("etc/c", "twin")), SHOW(truncate("twin", 3));
    TEXT(contents("etc/c")), SHOW(unlink("etc/c")), TEXT(contents("etc/c")), SHOW(unlink("etc/a")), SHOW(listing("etc"));
    SHOW(rename("var", "moved")), TEXT(contents("moved/lib/d")), TEXT(contents("moved/lib/new")), TEXT(contents("var/lib/d"));
    SHOW(mkdir("var", 0755)), SHOW(listing("var")), SHOW(rename("var", "moved/log"));
    SHOW(unlink("moved/log/e")), SHOW(rmdir("moved/log")), SHOW(listing("moved"));
    SHOW(rename("link", "other")), TEXT(readlink("other", buffer, 99)), SHOW(listing("."));
}

static void installed_files_in_a_power_loss(void) {
    for (char **path = (char *[]){"etc/a", "etc/b", "var/lib/d", NULL}; *path; path++)
        memset(buffer, 0, sizeof buffer), contents(*path), printf("%s: %s\n", *path, buffer);
    int directory = open("var/lib", O_RDONLY);
    unlink("var/lib/d"), fsync(directory), unlink("etc/a"), truncate("etc/b", 0), pause();
}
