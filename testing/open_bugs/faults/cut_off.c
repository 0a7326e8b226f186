// Refuses connections to the ports in CUT_PORTS, which has a comma before and after each, while
// the file CUT_WHILE exists.
#define _GNU_SOURCE
#include <errno.h>
#include <netinet/in.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int connect(int socket, const struct sockaddr *to, socklen_t length) {
    char port[8];
    snprintf(port, sizeof port, ",%d,", ntohs(((const struct sockaddr_in *)to)->sin_port));
    if (strstr(getenv("CUT_PORTS"), port) && access(getenv("CUT_WHILE"), F_OK) == 0) {
        errno = ECONNREFUSED;
        return -1;
    }
    return syscall(SYS_connect, socket, to, length);
}
