// Kills the process just after it has printed DYING_WORDS.
#define _GNU_SOURCE
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t write(int file, const void *bytes, size_t length) {
    const char *words = getenv("DYING_WORDS");
    ssize_t written = syscall(SYS_write, file, bytes, length);
    if (file <= STDERR_FILENO && memmem(bytes, length, words, strlen(words))) raise(SIGKILL);
    return written;
}
