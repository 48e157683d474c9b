package io.refloat.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.client.ScriptedCluster.Server;
import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.NamedFamilies;
import io.refloat.protocol.data.Outcome;
import io.refloat.protocol.data.Refusal;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How batches that have had no answer yet learn of a table's families. */
class FamilyNewsTest {
  private static final NamedFamilies OLD = familyF(1);
  private static final NamedFamilies NAMESAKE = familyF(2);

  @Test
  void aBatchIsNotHeldToAFamilyWhoseDropTheMapHadShown() {
    Simulation.run(
        1,
        simulation -> {
          Server server = ownerOfAll(simulation);
          server.onChange = change -> answerWith(OLD, change);
          Table table = server.cluster().table();
          table.writeAll(List.of(put("a"), put("b")));
          server.cluster().alter("f", 2);
          server.node.pause();
          simulation.driver().sleep(Duration.ofSeconds(1));

          var batch = table.writeAllAsync(List.of(put("a"), put("b")));
          Server heir = server.cluster().addServer();
          heir.onChange = change -> answerWith(NAMESAKE, change);
          simulation.driver().sleep(Duration.ofSeconds(6));
          server.cluster().assign(1, "", "", heir);
          batch.forEach(CompletableFuture::join);

          assertThat(heir.changes().getLast().getDroppedFamilies().getNamesList()).isEmpty();
        });
  }

  @Test
  void everyBatchOfACallLearnsFromTheOneRefusalThatHasTheNames() {
    Simulation.run(
        1,
        simulation -> {
          Server server = ownerOfAll(simulation);
          server.onChange =
              change -> {
                Change first = server.requests.getLast().getChanges(0);
                return change.getFamilySet() == OLD.getFamilySet()
                    ? Outcome.getDefaultInstance()
                    : refused(change.equals(first) ? changed().setFamilies(OLD) : changed());
              };
          Table table = server.cluster().table();

          IntStream.range(0, 100)
              .mapToObj(i -> table.writeAllAsync(List.of(put("a" + i), put("b" + i))))
              .flatMap(List::stream)
              .toList()
              .forEach(CompletableFuture::join);

          assertThat(server.changes().size()).isLessThanOrEqualTo(2 * 200);
        });
  }

  @Test
  void aBatchKeepsToTheFamiliesOfAChangeThatMayHaveBeenApplied() {
    Simulation.run(
        1,
        simulation -> {
          Server server = ownerOfAll(simulation);
          server.onChange =
              _ ->
                  switch (server.changes().size()) {
                    case 1 -> refused(changed().setFamilies(OLD));
                    case 2 -> refused(Refusal.newBuilder().setReason(Refusal.Reason.UNCERTAIN));
                    case 3 -> refused(changed().setFamilies(NAMESAKE));
                    default -> Outcome.getDefaultInstance();
                  };

          server.cluster().table().writeAll(List.of(put("a"), put("a")));

          assertThat(server.changes().getLast().getDroppedFamilies().getNamesList())
              .containsExactly("f");
        });
  }

  private static Server ownerOfAll(Simulation simulation) {
    var cluster = new ScriptedCluster(simulation);
    Server server = cluster.addServer();
    cluster.assign(1, "", "", server);
    return server;
  }

  private static NamedFamilies familyF(int id) {
    return NamedFamilies.newBuilder().setFamilySet((id + 1L) << 32 | id).putIds("f", id).build();
  }

  private static Refusal.Builder changed() {
    return Refusal.newBuilder().setReason(Refusal.Reason.FAMILIES_CHANGED);
  }

  private static Outcome refused(Refusal.Builder refusal) {
    return Outcome.newBuilder().setRefusal(refusal).build();
  }

  private static RowChange put(String row) {
    return RowChange.of(row).put("f", "q", "v");
  }

  private static Outcome answerWith(NamedFamilies families, Change change) {
    return change.getFamilySet() == families.getFamilySet()
        ? Outcome.getDefaultInstance()
        : refused(changed().setFamilies(families));
  }
}
