/* Shifts the wall clock, and takes the time of a suspension off the monotonic one. */
#include "control.h"

#include <dlfcn.h>
#include <pthread.h>
#include <time.h>

#define BILLION 1000000000LL

static int real_clock_gettime(clockid_t clock, struct timespec *time) {
  static int (*real)(clockid_t, struct timespec *);
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  return real(clock, time);
}

static struct timespec shifted(struct timespec time, int64_t nanos) {
  int64_t fraction = time.tv_nsec + nanos % BILLION + BILLION;
  return (struct timespec){time.tv_sec + nanos / BILLION + fraction / BILLION - 1, fraction % BILLION};
}

int64_t shim_monotonic_nanos(void) {
  struct timespec now;
  real_clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * BILLION + now.tv_nsec;
}

/* Reads again if the clock was started in between, or it could go back. */
static int64_t shown_monotonic_nanos(void) {
  for (;;) {
    int64_t suspended = shim_control->suspended_nanos;
    int64_t running = shim_monotonic_nanos() - suspended, stopped_at = shim_control->stopped_at_nanos;
    if (suspended == shim_control->suspended_nanos) return stopped_at ? stopped_at : running;
  }
}

int clock_gettime(clockid_t clock, struct timespec *time) {
  if (clock == CLOCK_MONOTONIC) {
    *time = shifted((struct timespec){0, 0}, shown_monotonic_nanos());
    return 0;
  }
  int result = real_clock_gettime(clock, time);
  if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
    *time = shifted(*time, shim_control->clock_offset_nanos);
  }
  return result;
}

/*
 * The kernel knows nothing of the shift, so a deadline on the wall clock is shifted back. Otherwise
 * a JVM whose clock is behind would spin in parkUntil. A deadline on the monotonic clock is told
 * apart by its size: no machine has been up for thirty years.
 */
int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *deadline) {
  if (deadline->tv_sec < BILLION) {
    int held_back = shim_control->suspended_nanos || shim_control->stopped_at_nanos;
    struct timespec real = shifted(*deadline, held_back ? shim_monotonic_nanos() - shown_monotonic_nanos() : 0);
    return pthread_cond_clockwait(condition, mutex, CLOCK_MONOTONIC, &real);
  }
  struct timespec real = shifted(*deadline, -shim_control->clock_offset_nanos);
  return pthread_cond_clockwait(condition, mutex, CLOCK_REALTIME, &real);
}
