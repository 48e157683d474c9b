package io.refloat.coordinator.time;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.ServerState;
import io.refloat.protocol.Address;
import java.util.List;
import org.junit.jupiter.api.Test;

class WitnessChoiceTest {
  @Test
  void theTwoThatAreAskedFirstAreOnTwoMachinesWhereThereAreTwo() {
    for (String rackOfB : List.of("one", "other")) {
      List<ServerState> live =
          List.of(
              server(1, "a", "one"),
              server(2, "b", rackOfB),
              server(3, "b", rackOfB),
              server(4, "c", "one"));

      assertThat(new WitnessChoice(live).of(live.getFirst())).startsWith("b:2", "c:4");
    }
  }

  private static ServerState server(int number, String host, String rack) {
    return new ServerState(
        new IncarnationId(number),
        "server-" + number,
        rack,
        new Address(host, number),
        number,
        ServerState.Stage.LIVE);
  }
}
