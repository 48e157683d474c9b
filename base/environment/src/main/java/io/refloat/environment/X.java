package io.refloat.environment;

import java.nio.file.*;
import java.util.*;

/** Switches for one experiment, read from a file. */
public final class X {
  public static volatile int flush, order, calls = 2, await, ahead, turn = 250, wspin, worth = 200, slack = 32, stay;
  public static long sources, reads;

  static {
    Thread t = new Thread(() -> {
      for (int n = 1; ; n++) {
        try {
          Thread.sleep(100);
          var p = new Properties();
          p.load(new java.io.StringReader(Files.readString(Path.of("/tmp/reads/x")).replace('+', '\n')));
          java.util.function.BiFunction<String, Integer, Integer> g = (k, d) -> Integer.parseInt(p.getProperty(k, "" + d));
          stay = g.apply("merge", 0); flush = g.apply("flush", 0); order = g.apply("order", 0); calls = g.apply("calls", 2); await = g.apply("await", 0);
          ahead = g.apply("ahead", 0); turn = g.apply("turn", 250); wspin = g.apply("wspin", 0); worth = g.apply("worth", 200); slack = g.apply("slack", 32);
          if (n % 20 == 0 && reads > 0) { Files.writeString(Path.of("/tmp/reads/sources"), "sources " + 10 * sources / reads / 10.0); sources = reads = 0; }
        } catch (Exception e) { }
      }
    }, "x");
    t.setDaemon(true);
    t.start();
  }
}
