package io.refloat.simulation;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;

/**
 * Stands in for standard output during a run, so that logging never blocks. The real stream may be
 * locked by a thread outside the simulation, such as a test runner's. A simulated thread that
 * waited for it would let virtual time race on, and could be left holding the logger's lock for
 * ever.
 */
final class HeldOutput implements AutoCloseable {
  private final PrintStream real = System.out;
  private final ByteArrayOutputStream held = new ByteArrayOutputStream();

  HeldOutput() {
    System.setOut(new PrintStream(held, false, real.charset()));
  }

  /** Passes on what has been written. For the scheduler's own thread, which may block. */
  void passOn() {
    if (held.size() > 0) {
      real.write(held.toByteArray(), 0, held.size());
      held.reset();
    }
  }

  @Override
  public void close() {
    System.setOut(real);
    passOn();
  }
}
