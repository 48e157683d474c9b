package io.refloat.client;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.refloat.protocol.data.Get;
import io.refloat.protocol.data.Got;
import io.refloat.protocol.data.Refusal;
import io.refloat.simulation.Simulation;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Two servers, whose rows hold their own keys. Those that end in 0 are missing. */
class GetAllTest {
  @Test
  void rowsComeInTheOrderAskedThoughTheyAreMoreThanTheClientMayHaveUnanswered() {
    Simulation.run(
        1,
        simulation -> {
          List<String> keys =
              IntStream.range(0, 20_000).mapToObj(i -> "" + i * 37 % 9_001).toList();

          var rows =
              table(simulation)
                  .getAll(keys.stream().map(ByteString::copyFromUtf8).toList(), Cells.NEWEST);

          assertThat(rows.stream().map(row -> row.flatMap(it -> it.text("f", ""))).toList())
              .isEqualTo(
                  keys.stream()
                      .map(key -> Optional.of(key).filter(it -> !it.endsWith("0")))
                      .toList());
        });
  }

  @Test
  void longKeysDoNotOverfillTheClient() {
    Simulation.run(
        1,
        simulation -> {
          var keys = IntStream.range(0, 2_000).mapToObj(i -> copyFromUtf8(i + "x".repeat(4_000)));

          assertThat(table(simulation).getAll(keys.toList(), Cells.NEWEST))
              .hasSize(2_000)
              .allMatch(Optional::isPresent);
        });
  }

  @Test
  void aReadThatFailsFailsTheBlockingBatchButOnlyItsOwnFuture() {
    Simulation.run(
        1,
        simulation -> {
          Table table = table(simulation);
          List<ByteString> keys = List.of(copyFromUtf8("1"), copyFromUtf8("bad"));

          assertThatThrownBy(() -> table.getAll(keys, Cells.NEWEST)).hasMessage("a bad row");
          var each = table.getAllAsync(keys, Cells.NEWEST);
          assertThat(each.getFirst().get()).isPresent();
          assertThatThrownBy(each.getLast()::get).hasRootCauseMessage("a bad row");
          assertThatThrownBy(() -> table.getAll(List.of(ByteString.EMPTY), Cells.NEWEST))
              .hasMessage("a row key cannot be empty");
          assertThat(table.getAll(List.of(), Cells.NEWEST)).isEmpty();
        });
  }

  private static Table table(Simulation simulation) {
    var cluster = new ScriptedCluster(simulation);
    var servers = List.of(cluster.addServer(), cluster.addServer());
    servers.forEach(server -> server.onGet = GetAllTest::answer);
    cluster.assign(1, "", "5", servers.getFirst());
    cluster.assign(2, "5", "", servers.getLast());
    return cluster.connect(ClientOptions.DEFAULT.withMaxOutstandingBytes(4 << 20)).table("t");
  }

  private static Got answer(Get get) {
    var got = Got.newBuilder();
    String key = get.getRow().toStringUtf8();
    if (key.equals("bad")) {
      got.getRefusalBuilder().setReason(Refusal.Reason.INVALID).setMessage("a bad row");
    } else if (!key.endsWith("0")) {
      got.getRowBuilder()
          .setKey(get.getRow())
          .addCellsBuilder()
          .setFamily("f")
          .setValue(get.getRow());
    }
    return got.build();
  }
}
