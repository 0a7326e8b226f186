// Puts the wall clock off by CLOCK_OFFSET_S seconds, until the file CLOCK_CORRECTED exists.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    const char *corrected = getenv("CLOCK_CORRECTED");
    int is_wall = clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE;
    if (is_wall && !(corrected && access(corrected, F_OK) == 0)) {
        time->tv_sec += atol(getenv("CLOCK_OFFSET_S"));
    }
    return result;
}
