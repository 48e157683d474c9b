package io.refloat.localcluster;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/**
 * The signals that nodes are sent. Java cannot stop a process by itself, and running {@code kill}
 * would blur the instant of a fault by the time that a program takes to start.
 */
enum OsSignal {
  KILL(9, 9),
  TERMINATE(15, 15),
  STOP(19, 17),
  CONTINUE(18, 19);

  private static final MethodHandle SEND =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("kill"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));

  private final int number;

  OsSignal(int onLinux, int onBsd) {
    number = System.getProperty("os.name").equals("Linux") ? onLinux : onBsd;
  }

  /** Does nothing if the process has ended, even if another has its id by now. */
  void send(ProcessHandle process) {
    if (!process.isAlive()) {
      return;
    }
    try {
      int _ = (int) SEND.invokeExact((int) process.pid(), number);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot signal process " + process.pid(), e);
    }
  }
}
