/* LD_PRELOAD library: fails or delays the file calls below the path in the file $HISTORY_FAULT_FILE. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum { READ = 1, WRITE = 2, SYNC = 4, OPEN = 8, CREATE = 16, RENAME = 32, DELETE = 64, STAT = 128 };
/* If error is 0, the call sleeps for delay_ms, or until mask is cleared if delay_ms is 0 too. */
static volatile struct { int mask, error, percent, delay_ms; char prefix[512]; } *fault;

__attribute__((constructor)) static void map_fault_file(void) {
    const char *path = getenv("HISTORY_FAULT_FILE");
    int descriptor = path ? syscall(SYS_openat, AT_FDCWD, path, O_RDONLY) : -1;
    if (descriptor < 0) return;
    fault = mmap(NULL, 4096, PROT_READ, MAP_SHARED, descriptor, 0);
    close(descriptor);
}

static int inject_fault(int kind, int descriptor, const char *path) {
    char link[64], target[1024] = {0};
    struct timespec now;
    if (!fault || !(fault->mask & kind)) return 0;
    if (!path) {
        snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
        if (readlink(link, target, sizeof target - 1) < 0) return 0;
        path = target;
    }
    if (strncmp(path, (char *)fault->prefix, strlen((char *)fault->prefix))) return 0;
    clock_gettime(CLOCK_MONOTONIC, &now);
    if (now.tv_nsec / 7 % 100 >= fault->percent) return 0;
    if (fault->error) return errno = fault->error, 1;
    if (fault->delay_ms) usleep(1000 * fault->delay_ms);
    else while (fault->mask & kind) usleep(20000);
    return 0;
}

#define WRAP(type, name, kind, descriptor, path, parameters, arguments) \
    type name parameters { \
        static type (*original) parameters; \
        if (!original) original = dlsym(RTLD_NEXT, #name); \
        return inject_fault(kind, descriptor, path) ? -1 : original arguments; \
    }
WRAP(ssize_t, read, READ, d, NULL, (int d, void *b, size_t n), (d, b, n))
WRAP(ssize_t, pread64, READ, d, NULL, (int d, void *b, size_t n, off64_t o), (d, b, n, o))
WRAP(ssize_t, preadv64v2, READ, d, NULL, (int d, const struct iovec *v, int n, off64_t o, int f), (d, v, n, o, f))
WRAP(ssize_t, sendfile64, READ, d, NULL, (int t, int d, off64_t *o, size_t n), (t, d, o, n))
WRAP(ssize_t, write, WRITE, d, NULL, (int d, const void *b, size_t n), (d, b, n))
WRAP(ssize_t, pwrite64, WRITE, d, NULL, (int d, const void *b, size_t n, off64_t o), (d, b, n, o))
WRAP(int, fsync, SYNC, d, NULL, (int d), (d))
WRAP(int, rename, RENAME, -1, strstr(q, "/manifests/") ? q : p, (const char *p, const char *q), (p, q))
WRAP(int, unlink, DELETE, -1, p, (const char *p), (p))
WRAP(int, mkdir, CREATE, -1, p, (const char *p, mode_t m), (p, m))
WRAP(int, stat64, STAT, -1, p, (const char *p, struct stat64 *s), (p, s))

int open64(const char *path, int flags, ...) {
    va_list arguments;
    va_start(arguments, flags);
    int mode = va_arg(arguments, int);
    va_end(arguments);
    return inject_fault(flags & O_CREAT ? CREATE : OPEN, -1, path) ? -1 : syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
