// Random calls on files and directories, among them those that the machine starts with.
#include <dirent.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>

#define FILES 6
static int files[FILES];
static char *mappings[FILES];
static const struct timespec LONG_AGO[2] = {{1000}, {1000}};

static const char *some_path(void) {
    return ONE_OF(char *, "f", "f", "g", "d", "d", "d/f", "d/e", "e", "e/f", "etc", "etc/a", "link/a", "link", "var/lib",
                  "var/lib/d", "srv/one", "srv/two", "srv/deep", "srv/deep/three", "d/three", "e/three");
}

static void show_status(long outcome, struct stat *it) {
    if (outcome) return;
    printf(" type %o, %s", it->st_mode >> 12, it->st_mtime == LONG_AGO->tv_sec || it->st_mtime == 1600000000 ? "old" : "new");
    if (!S_ISDIR(it->st_mode)) printf(", mode %o, %ld bytes, %ld names", it->st_mode & 0777, it->st_size, it->st_nlink);
}

static void use_paths(int at) {
    const char *path = some_path(), *other = some_path();
    struct stat status;
    struct dirent **names;
    int number = below(9000), mode = ONE_OF(int, 0700, 0750);
    printf("at %d: ", at);
    switch (below(12)) {
    case 0: CALL(mkdirat(at, path, 0755), "mkdir %s", path); break;
    case 1: CALL(unlinkat(at, path, AT_REMOVEDIR), "rmdir %s", path); break;
    case 2: CALL(unlinkat(at, path, 0), "unlink %s", path); break;
    case 3: CALL(renameat2(at, path, at, other, number % 4 ? 0 : RENAME_NOREPLACE), "rename %s %s %d", path, other, number % 4); break;
    case 4: CALL(linkat(at, path, at, other, 0), "link %s %s", path, other); break;
    case 5: CALL(symlinkat(other, at, path), "symlink %s %s", other, path); break;
    case 6: show_bytes(buffer, CALL(readlinkat(at, path, buffer, 99), "readlink %s", path)); break;
    case 7: CALL(utimensat(at, path, LONG_AGO, 0), "utimes %s", path); break;
    case 8: CALL(fchmodat(at, path, mode, 0), "chmod %s", path); break;
    case 9:
        for (int count = CALL(scandirat(at, path, &names, NULL, alphasort), "list %s", path); count-- > 0;)
            printf(" %s", names[count]->d_name);
        break;
    default: show_status(CALL(fstatat(at, path, &status, number % 2 * AT_SYMLINK_NOFOLLOW), "stat %s %d", path, number % 2), &status);
    }
}

static void use_regular_file(int slot, long size) {
    int fd = files[slot], offset = below(9000), length = 1 + below(5000), choice = below(3), mode = fcntl(fd, F_GETFL) & O_ACCMODE;
    struct flock lock = {ONE_OF(int, F_RDLCK, F_WRLCK, F_UNLCK), SEEK_SET, offset, length};
    int modes[] = {0, FALLOC_FL_KEEP_SIZE, FALLOC_FL_KEEP_SIZE | FALLOC_FL_PUNCH_HOLE}, locks[] = {LOCK_SH, LOCK_EX, LOCK_UN};
    switch (below(11)) {
    case 0: show_bytes(buffer, CALL(read(fd, buffer, length), "read %d", length)); break;
    case 1: show_bytes(buffer, CALL(pread(fd, buffer, sizeof buffer, 0), "pread")); break;
    case 2: CALL(write(fd, some_bytes(length), length), "write %d", length); break;
    case 3: CALL(pwrite(fd, some_bytes(length), length, offset), "pwrite %d %d", length, offset); break;
    case 4: CALL(lseek(fd, offset - 2000, choice), "lseek %d %d", offset - 2000, choice); break;
    case 5: CALL(ftruncate(fd, choice ? offset : size), "ftruncate %ld", choice ? offset : size); break;
    case 6: CALL(fallocate(fd, modes[choice], offset, length), "fallocate %d %d %d", choice, offset, length), futimens(fd, LONG_AGO); break;
    case 7: CALL(flock(fd, locks[choice] | LOCK_NB), "flock %d", choice); break;
    case 8: CALL(fcntl(fd, choice ? F_OFD_SETLK : F_SETLK, &lock), "lock %d %d %d %d", choice, lock.l_type, offset, length); break;
    case 9:
        if (mode == O_RDWR && offset < size) {
            char *bytes = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0), old;
            pread(fd, &old, 1, offset), bytes[offset] = old + 1;
            CALL(munmap(bytes, size), "store %d", offset);
            break;
        }
    default:
        if (mappings[slot] == MAP_FAILED) mappings[slot] = mmap(NULL, sizeof buffer, PROT_READ, choice ? MAP_SHARED : MAP_PRIVATE, fd, 0);
        if (!CALL(-(mappings[slot] == MAP_FAILED), "load")) show_bytes(mappings[slot], size < sizeof buffer ? size : sizeof buffer);
    }
}

static void use_files(void) {
    umask(022);
    memset(files, -1, sizeof files), memset(mappings, -1, sizeof mappings);
    for (int step = 0; step < 300; step++, puts("")) {
        int slot = below(FILES), fd = files[slot], at = files[below(FILES)];
        struct stat status;
        if (fstat(at, &status) || !S_ISDIR(status.st_mode)) at = AT_FDCWD;
        if (!below(3)) {
            use_paths(at);
        } else if (fd < 0) {
            const char *path = some_path();
            int flags = ONE_OF(int, O_RDONLY, O_RDONLY, O_RDONLY, O_DIRECTORY, O_NOFOLLOW, O_RDWR, O_RDWR | O_CREAT, O_RDWR | O_CREAT | O_EXCL,
                               O_WRONLY | O_CREAT | O_TRUNC, O_WRONLY | O_APPEND);
            files[slot] = CALL(openat(at, path, flags, 0644), "at %d: open %s %o", at, path, flags);
        } else if (printf("%d: ", fd), !below(8)) {
            if (mappings[slot] != MAP_FAILED) munmap(mappings[slot], sizeof buffer);
            CALL(close(fd), "close"), files[slot] = -1, mappings[slot] = MAP_FAILED;
        } else if (!below(10)) {
            CALL(futimens(fd, LONG_AGO), "futimens");
        } else if (fstat(fd, &status), S_ISREG(status.st_mode) && below(5)) {
            use_regular_file(slot, status.st_size);
        } else {
            show_status(CALL(fstat(fd, &status), "fstat"), &status);
        }
    }
}
