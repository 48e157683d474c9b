package io.refloat.coordinator.time;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.coordinator.state.Incarnation;
import io.refloat.coordinator.state.Server;
import io.refloat.protocol.Address;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class WitnessChoiceTest {
  @Test
  void theTwoThatAreAskedFirstAreOnTwoMachinesWhereThereAreTwo() {
    for (String rackOfB : List.of("one", "other")) {
      List<Server> live =
          List.of(
              server(1, "a", "one"),
              server(2, "b", rackOfB),
              server(3, "b", rackOfB),
              server(4, "c", "one"));

      assertThat(new WitnessChoice(live).of(live.getFirst())).startsWith("b:2", "c:4");
    }
  }

  private static Server server(int number, String host, String rack) {
    return new Server(
        new Incarnation(number),
        "server-" + number,
        rack,
        new Address(host, number),
        number,
        Duration.ZERO,
        Server.Stage.LIVE);
  }
}
