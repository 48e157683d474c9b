package io.refloat.localcluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.refloat.localcluster.MachinePlan.Crew;
import io.refloat.protocol.Address;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MachinePlanTest {
  private static final Machine FOUR_CORES = new Machine(4, 16 << 10);
  private static final MachinePlan STORE =
      plan("d.example", Map.of(Role.SERVER, Crew.of(4), Role.FILE_NODE, Crew.of(4)));

  @Test
  void nodesListenEverywhereAndAreKnownByTheirHost() {
    Node last = STORE.nodes().getLast();
    var folder = new ClusterFolder(Path.of("/data"));

    assertThat(new NodeLauncher(folder, new Site.Deployed(STORE, folder)).arguments(last))
        .contains("--name=d.example-server-4", "--listen=0.0.0.0:7404")
        .contains("--advertise=d.example:7404", "--coordinators=a:7300");
  }

  @Test
  void heapsAreFixedAndTouchedAndShareFiveEighthsOfTheMemory() {
    assertThat(optionsOf(Role.SERVER, STORE)).contains("-Xms2048m", "-Xmx2048m");
    assertThat(optionsOf(Role.SERVER, STORE)).contains("-XX:NewSize=128m");
    boolean touchedFirst = optionsOf(Role.SERVER, STORE).contains("-XX:+AlwaysPreTouch");
    boolean touchedLater =
        new Site.Deployed(STORE, new ClusterFolder(Path.of("/data")))
            .arguments(STORE.nodes().getLast())
            .contains("--touch-heap");
    assertThat(touchedLater).isEqualTo(Machine.touchesHeapsLater()).isNotEqualTo(touchedFirst);
    assertThat(optionsOf(Role.FILE_NODE, STORE)).contains("-Xms512m", "-Xmx512m");
    assertThat(optionsOf(Role.SERVER, plan("d", Map.of(Role.SERVER, Crew.of(1)))))
        .contains("-Xmx4096m");
  }

  @Test
  void aHeapThatIsGivenLeavesLessForTheOthers() {
    MachinePlan plan = withServerHeaps(4608);

    assertThat(optionsOf(Role.SERVER, plan)).contains("-Xms4608m").endsWith("-Dlast");
    assertThat(optionsOf(Role.FILE_NODE, plan)).contains("-Xmx512m");
  }

  @Test
  void heapsThatDoNotFitAreRefused() {
    FOUR_CORES.requireRoomFor(withServerHeaps(6500));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> FOUR_CORES.requireRoomFor(withServerHeaps(8000)))
        .withMessageContaining("do not fit");
  }

  @Test
  void aMemberOrCoordinatorThatNobodyWouldCallIsRefused() {
    for (Role role : List.of(Role.CATALOG, Role.COORDINATOR)) {
      assertThat(plan("a", Map.of(role, Crew.of(1))).nodes()).hasSize(1);
      assertThatIllegalArgumentException()
          .isThrownBy(() -> plan("a.example", Map.of(role, Crew.of(1))))
          .withMessageContaining("is not among");
    }
  }

  private static MachinePlan withServerHeaps(long mib) {
    var servers = new Crew(2, mib, List.of("-Dlast"), List.of());
    return plan("d", Map.of(Role.SERVER, servers, Role.FILE_NODE, Crew.of(2)));
  }

  private static List<String> optionsOf(Role role, MachinePlan plan) {
    return FOUR_CORES.jvmOptions(role, plan, Path.of("gc.log"));
  }

  private static MachinePlan plan(String host, Map<Role, Crew> crews) {
    return new MachinePlan(
        host, "0.0.0.0", "r", Address.parseAll("a:7100"), Address.parseAll("a:7300"), crews);
  }
}
