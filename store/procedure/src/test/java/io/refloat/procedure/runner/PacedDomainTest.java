package io.refloat.procedure.runner;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.refloat.procedure.Domain;
import io.refloat.simulation.Simulation;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.util.List;
import org.junit.jupiter.api.Test;

class PacedDomainTest {
  private static final int PIECES = 100;

  @Test
  void itRestsForAsLongAsItHasReadOrReplayed() {
    Simulation.run(
        1,
        simulation -> {
          var paced = new PacedDomain<>(takingTenMillisAPiece(simulation), simulation.driver());

          String state = paced.readSnapshot(new ByteArrayInputStream(new byte[PIECES]));
          assertThat(simulation.elapsed()).isBetween(ofMillis(1_900), ofMillis(2_100));

          for (int i = 0; i < PIECES; i++) {
            paced.replay(state, List.of("a change"));
          }
          assertThat(simulation.elapsed()).isBetween(ofMillis(3_900), ofMillis(4_100));
        });
  }

  @SuppressWarnings("unchecked") // the proxy has no type arguments
  private static Domain<String, String, String> takingTenMillisAPiece(Simulation simulation) {
    return Reflection.newProxy(
        Domain.class,
        (_, _, arguments) -> {
          if (arguments[0] instanceof InputStream snapshot) {
            while (snapshot.read(new byte[1]) > 0) {
              simulation.driver().sleep(ofMillis(10));
            }
          } else {
            simulation.driver().sleep(ofMillis(10));
          }
          return "a state";
        });
  }
}
