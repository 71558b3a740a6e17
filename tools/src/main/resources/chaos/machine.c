/*
 * Preloaded into a node under test, so that its wall clock and its disk misbehave with no hook in the node itself.
 * The test sets the numbers in the file that PAYLEDGER_CHAOS_MACHINE names; see Machine.java.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

struct machine { int64_t clock_offset_seconds, sync_delay_millis, sync_fails, disk_full; };

static const struct machine healthy;
static const volatile struct machine *machine = &healthy;

__attribute__((constructor)) static void attach(void) {
    int fd = open(getenv("PAYLEDGER_CHAOS_MACHINE"), O_RDONLY | O_CLOEXEC);
    machine = mmap(NULL, sizeof healthy, PROT_READ, MAP_SHARED, fd, 0);
    if (machine == MAP_FAILED) abort();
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

static int sync_fails(void) {
    for (int64_t waited = 0; waited < machine->sync_delay_millis; waited += 5) usleep(5000);
    if (!machine->sync_fails) return 0;
    errno = EIO;
    return 1;
}

/* The node's log goes to standard output, and keeps working. */
static int is_full(int fd) {
    struct stat file;
    if (!machine->disk_full || fd <= STDERR_FILENO || fstat(fd, &file) || !S_ISREG(file.st_mode)) return 0;
    errno = ENOSPC;
    return 1;
}

int fsync(int fd) {
    FIND_REAL(fsync);
    return sync_fails() ? -1 : real(fd);
}

int fdatasync(int fd) {
    FIND_REAL(fdatasync);
    return sync_fails() ? -1 : real(fd);
}

ssize_t write(int fd, const void *bytes, size_t count) {
    FIND_REAL(write);
    return is_full(fd) ? -1 : real(fd, bytes, count);
}

ssize_t writev(int fd, const struct iovec *parts, int count) {
    FIND_REAL(writev);
    return is_full(fd) ? -1 : real(fd, parts, count);
}

ssize_t pwrite(int fd, const void *bytes, size_t count, off_t offset) {
    FIND_REAL(pwrite);
    return is_full(fd) ? -1 : real(fd, bytes, count, offset);
}

ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t offset) {
    FIND_REAL(pwrite64);
    return is_full(fd) ? -1 : real(fd, bytes, count, offset);
}
