/* Preloaded by hardship.sh. While the file $SLOW_WHILE exists, each sync of shard 1's log takes $SLOW_MILLIS longer. */
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int fd) {
    char link[32];
    char path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/group-1/log/") &&
        access(getenv("SLOW_WHILE"), F_OK) == 0)
        usleep(1000 * (useconds_t)atoi(getenv("SLOW_MILLIS")));
    return (int)syscall(SYS_fdatasync, fd);
}
