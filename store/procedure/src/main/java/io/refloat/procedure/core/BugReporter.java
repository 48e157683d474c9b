package io.refloat.procedure.core;

/** Hears of exceptions from the application's code that the core has survived. */
@FunctionalInterface
public interface BugReporter {
  void report(String where, Throwable bug);
}
