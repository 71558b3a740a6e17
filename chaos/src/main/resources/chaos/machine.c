/*
 * Preloaded into a node under test, so that its wall clock and its disk misbehave with no hook in the node itself.
 * The test sets the numbers in the file that PAYLEDGER_CHAOS_MACHINE names; see Machine.java.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

struct machine { int64_t clock_offset_seconds, sync_delay_millis, sync_fails, disk_full, note_writes, creates_fail, reads_fail; };

static const struct machine healthy;
static const volatile struct machine *machine = &healthy;
static int undo_log = -1;

__attribute__((constructor)) static void attach(void) {
    int fd = open(getenv("PAYLEDGER_CHAOS_MACHINE"), O_RDONLY | O_CLOEXEC);
    machine = mmap(NULL, sizeof healthy, PROT_READ, MAP_SHARED, fd, 0);
    undo_log = open(getenv("PAYLEDGER_CHAOS_UNDO_LOG"), O_WRONLY | O_CREAT | O_TRUNC | O_APPEND | O_CLOEXEC, 0600);
    if (machine == MAP_FAILED || undo_log < 0) abort();
}

#define FIND_REAL(name) \
    static __typeof__(name) *real; \
    if (!real) real = dlsym(RTLD_NEXT, #name)

int clock_gettime(clockid_t clock, struct timespec *time) {
    FIND_REAL(clock_gettime);
    int result = real(clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += machine->clock_offset_seconds;
    return result;
}

/* A record of the undo log, which UndoLog.java reads. A sync has no size, and covers the log up to its offset. */
static void note(int64_t inode, int64_t offset, int64_t old_size, void *old_bytes, int64_t old_count) {
    int64_t header[] = {inode, offset, old_size, old_count};
    struct iovec parts[] = {{header, sizeof header}, {old_bytes, old_count}};
    syscall(SYS_writev, undo_log, parts, 2);
}

static int sync_with(int (*real)(int), int fd) {
    for (int64_t waited = 0; waited < machine->sync_delay_millis; waited += 5) usleep(5000);
    if (machine->sync_fails) {
        errno = EIO;
        return -1;
    }
    struct stat log, file;
    fstat(undo_log, &log);
    int result = real(fd);
    if (result == 0 && machine->note_writes && !fstat(fd, &file)) note(file.st_ino, log.st_size, -1, NULL, 0);
    return result;
}

/* Says whether a write fails. An offset of -1 is the file's position. The node's log, on standard output, is spared. */
static int before_write(int fd, int64_t offset, size_t count) {
    struct stat file;
    if (!machine->disk_full && !machine->note_writes) return 0;
    if (fd <= STDERR_FILENO || fstat(fd, &file) || !S_ISREG(file.st_mode)) return 0;
    if (machine->disk_full) {
        errno = ENOSPC;
        return 1;
    }
    int flags = fcntl(fd, F_GETFL);
    if (flags & O_DSYNC) return 0;
    if (offset < 0) offset = flags & O_APPEND ? file.st_size : lseek(fd, 0, SEEK_CUR);
    char path[32];
    snprintf(path, sizeof path, "/proc/self/fd/%d", fd);
    int reader = open(path, O_RDONLY | O_CLOEXEC);
    void *old_bytes = malloc(count);
    ssize_t old_count = syscall(SYS_pread64, reader, old_bytes, count, offset);
    if (old_count >= 0) note(file.st_ino, offset, file.st_size, old_bytes, old_count);
    free(old_bytes);
    close(reader);
    return 0;
}

int fsync(int fd) {
    FIND_REAL(fsync);
    return sync_with(real, fd);
}

int fdatasync(int fd) {
    FIND_REAL(fdatasync);
    return sync_with(real, fd);
}

ssize_t write(int fd, const void *bytes, size_t count) {
    FIND_REAL(write);
    return before_write(fd, -1, count) ? -1 : real(fd, bytes, count);
}

ssize_t writev(int fd, const struct iovec *parts, int count) {
    FIND_REAL(writev);
    size_t total = 0;
    for (int i = 0; i < count; i++) total += parts[i].iov_len;
    return before_write(fd, -1, total) ? -1 : real(fd, parts, count);
}

ssize_t pwrite(int fd, const void *bytes, size_t count, off_t offset) {
    FIND_REAL(pwrite);
    return before_write(fd, offset, count) ? -1 : real(fd, bytes, count, offset);
}

ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t offset) {
    FIND_REAL(pwrite64);
    return before_write(fd, offset, count) ? -1 : real(fd, bytes, count, offset);
}

/* Only the node's data is hurt, so that its JVM can still load classes. */
static int is_data(const char *path) {
    return strstr(path, "/data/") != NULL;
}

static int create_fails(const char *path) {
    if (!machine->creates_fail || !is_data(path) || !access(path, F_OK)) return 0;
    errno = EACCES;
    return 1;
}

static int read_fails(int fd) {
    if (!machine->reads_fail) return 0;
    char link[32], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) < 0 || !is_data(path)) return 0;
    errno = EIO;
    return 1;
}

#define OPEN(name) \
    int name(const char *path, int flags, ...) { \
        FIND_REAL(name); \
        va_list rest; \
        va_start(rest, flags); \
        mode_t mode = flags & (O_CREAT | O_TMPFILE) ? va_arg(rest, mode_t) : 0; \
        va_end(rest); \
        return flags & O_CREAT && create_fails(path) ? -1 : real(path, flags, mode); \
    }

OPEN(open)
OPEN(open64)

int mkdir(const char *path, mode_t mode) {
    FIND_REAL(mkdir);
    return create_fails(path) ? -1 : real(path, mode);
}

ssize_t read(int fd, void *bytes, size_t count) {
    FIND_REAL(read);
    return read_fails(fd) ? -1 : real(fd, bytes, count);
}

ssize_t pread64(int fd, void *bytes, size_t count, off64_t offset) {
    FIND_REAL(pread64);
    return read_fails(fd) ? -1 : real(fd, bytes, count, offset);
}
