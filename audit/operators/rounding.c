/* LD_PRELOAD: a faulty processor. Once the file $FAULT_FILE exists, each thread that reads a clock rounds its arithmetic towards zero. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fenv.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    if (!access(getenv("FAULT_FILE"), F_OK)) fesetround(FE_TOWARDZERO);
    return real(clock, time);
}
