package io.refloat.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

class HeldOutputTest {
  @Test
  void noSimulatedThreadWritesToTheRealStreamWhichCouldBlockIt() {
    var writers = new ArrayList<Thread>();
    var written =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] bytes, int from, int length) {
            writers.add(Thread.currentThread());
            super.write(bytes, from, length);
          }
        };
    PrintStream real = System.out;
    System.setOut(new PrintStream(written, true, UTF_8));
    try {
      Simulation.run(1, _ -> LoggerFactory.getLogger(HeldOutputTest.class).error("from within"));
    } finally {
      System.setOut(real);
    }

    assertThat(written.toString(UTF_8)).contains("from within");
    assertThat(writers).noneMatch(Thread::isVirtual);
  }
}
