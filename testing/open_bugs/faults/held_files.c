// While the file HELD_WHILE exists, creating a file whose path contains HELD_PATHS waits.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int open64(const char *path, int flags, ...) {
    va_list more;
    va_start(more, flags);
    int mode = va_arg(more, int);
    va_end(more);
    if ((flags & O_CREAT) && strstr(path, getenv("HELD_PATHS"))) {
        while (access(getenv("HELD_WHILE"), F_OK) == 0) usleep(50000);
    }
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
