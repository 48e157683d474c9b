/* Shifts the wall clock. The monotonic clock is left alone, as the fault model says. */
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

int clock_gettime(clockid_t clock, struct timespec *time) {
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
    return pthread_cond_clockwait(condition, mutex, CLOCK_MONOTONIC, deadline);
  }
  struct timespec real = shifted(*deadline, -shim_control->clock_offset_nanos);
  return pthread_cond_clockwait(condition, mutex, CLOCK_REALTIME, &real);
}
