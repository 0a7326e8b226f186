// Loaded into a node with LD_PRELOAD, this stands for its machine's clock and disk. hardware.py
// builds and steers it.
//
// $REVIEW_DATA is the node's data folder. Beside it, the folder DATA.hardware has the file `knobs`,
// and two files for each inode that was written to: INODE.file is a hard link to it, and INODE.undo
// says how to take back each write since its last sync.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

struct knobs {
    int64_t clock_offset_s, failed_reads_in_1000, sync_delay_us;
    // Unless it is 0, reads fail only in the files whose names begin with this letter.
    int64_t failing_initial;
    int64_t reads_failed;
};

// It is followed by `length` old bytes. With the offset SYNCED, it says instead that the first
// `old_size` bytes of the undo file no longer count.
struct undo {
    int64_t offset, old_size, length;
};
enum { SYNCED = -1, AT_THE_FILES_POSITION = -2 };

static volatile struct knobs *knobs;
static const char *data;
// Held from the note of a write until that write is done, so that a sync sees both or neither.
static pthread_mutex_t pen = PTHREAD_MUTEX_INITIALIZER;

__attribute__((constructor)) static void begin(void) {
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s.hardware/knobs", data = getenv("REVIEW_DATA"));
    int file = open(path, O_RDWR);
    knobs = mmap(0, sizeof *knobs, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (knobs == MAP_FAILED) abort();
    close(file);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(clock, time);
    if (knobs && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE))
        time->tv_sec += knobs->clock_offset_s;
    return result;
}

// The first letter of the path of `file` within the data folder, or 0 if it is no plain file there.
// `identity` is left alone, since a node that cannot read that exits before it reads anything else.
static int data_initial(int file, struct stat *about) {
    char link[64], path[PATH_MAX] = {0};
    if (!knobs || fstat(file, about) || !S_ISREG(about->st_mode) || !about->st_nlink) return 0;
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    size_t length = strlen(data);
    if (readlink(link, path, sizeof path - 1) < 0 || strncmp(path, data, length)) return 0;
    return path[length] == '/' && strcmp(path + length, "/identity") ? path[length + 1] : 0;
}

static int read_fails(int file) {
    struct stat about;
    if (!knobs || random() % 1000 >= knobs->failed_reads_in_1000) return 0;
    int initial = data_initial(file, &about);
    if (!initial || (knobs->failing_initial && knobs->failing_initial != initial)) return 0;
    knobs->reads_failed++;
    errno = EIO;
    return 1;
}

ssize_t read(int file, void *bytes, size_t count) {
    return read_fails(file) ? -1 : syscall(SYS_read, file, bytes, count);
}

ssize_t pread64(int file, void *bytes, size_t count, off64_t offset) {
    return read_fails(file) ? -1 : syscall(SYS_pread64, file, bytes, count, offset);
}

// The link keeps the inode's number from being used again.
static int open_undo(int file, const struct stat *about) {
    char link[64], path[PATH_MAX];
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    snprintf(path, sizeof path, "%s.hardware/%lu.file", data, about->st_ino);
    linkat(AT_FDCWD, link, AT_FDCWD, path, AT_SYMLINK_FOLLOW);
    snprintf(path, sizeof path, "%s.hardware/%lu.undo", data, about->st_ino);
    int undo = open(path, O_WRONLY | O_CREAT | O_APPEND, 0600);
    if (undo < 0) abort();
    return undo;
}

// Notes what a change is about to overwrite. If it gives 1, the caller must put the pen down.
static int note(int file, int64_t offset, int64_t count) {
    struct stat about;
    if (!data_initial(file, &about)) return 0;
    pthread_mutex_lock(&pen);
    fstat(file, &about);
    if (offset == AT_THE_FILES_POSITION)
        offset = fcntl(file, F_GETFL) & O_APPEND ? about.st_size : lseek(file, 0, SEEK_CUR);
    int64_t beyond = about.st_size > offset ? about.st_size - offset : 0;
    int64_t length = count < beyond ? count : beyond, size = sizeof(struct undo) + length;
    struct undo *entry = malloc(size);
    *entry = (struct undo){offset, about.st_size, length};
    char link[64];
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    int old = open(link, O_RDONLY), undo = open_undo(file, &about);
    if (syscall(SYS_pread64, old, entry + 1, length, offset) != length) abort();
    if (syscall(SYS_write, undo, entry, size) != size) abort();
    close(old);
    close(undo);
    free(entry);
    return 1;
}

static long finish(int has_pen, long result) {
    if (has_pen) pthread_mutex_unlock(&pen);
    return result;
}

ssize_t write(int file, const void *bytes, size_t count) {
    int has_pen = note(file, AT_THE_FILES_POSITION, count);
    return finish(has_pen, syscall(SYS_write, file, bytes, count));
}

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t offset) {
    int has_pen = note(file, offset, count);
    return finish(has_pen, syscall(SYS_pwrite64, file, bytes, count, offset));
}

int ftruncate64(int file, off64_t size) {
    int has_pen = note(file, size, INT64_MAX);
    return finish(has_pen, syscall(SYS_ftruncate, file, size));
}

// Only what was written before a sync began is safe, and only once that sync has ended.
static int sync_with(long call, int file) {
    struct stat about;
    if (!data_initial(file, &about)) return syscall(call, file);
    pthread_mutex_lock(&pen);
    int undo = open_undo(file, &about);
    struct undo mark = {SYNCED, lseek(undo, 0, SEEK_END), 0};
    pthread_mutex_unlock(&pen);
    if (knobs->sync_delay_us) usleep(random() % knobs->sync_delay_us);
    int result = syscall(call, file), error = errno;
    pthread_mutex_lock(&pen);
    if (!result && syscall(SYS_write, undo, &mark, sizeof mark) != sizeof mark) abort();
    pthread_mutex_unlock(&pen);
    close(undo);
    errno = error;
    return result;
}

int fsync(int file) { return sync_with(SYS_fsync, file); }

int fdatasync(int file) { return sync_with(SYS_fdatasync, file); }
