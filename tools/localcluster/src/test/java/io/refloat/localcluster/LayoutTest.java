package io.refloat.localcluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class LayoutTest {
  @TempDir Path folder;

  @Test
  void eachRoleIsSpreadEvenlyOverTheRacks() {
    Layout layout = plan(new ClusterShape(15, 30, 15, 2));

    assertThat(layout.racks()).hasSize(15);
    assertThat(layout.inRack("rack-15"))
        .extracting(Node::name)
        .containsExactly("file-node-15", "server-15", "server-30");
    assertThat(layout.withRole(Role.COORDINATOR)).extracting(Node::rack).doesNotHaveDuplicates();
    assertThat(layout.withRole(Role.CATALOG)).extracting(Node::rack).doesNotHaveDuplicates();
  }

  @Test
  void theCatalogHasFiveMembersOnlyWhereThereAreFiveRacks() {
    assertThat(plan(ClusterShape.storageOnly(4, 4)).catalog()).hasSize(3);
    assertThat(plan(ClusterShape.storageOnly(5, 5)).catalog()).hasSize(5);
  }

  @Test
  void aClusterKeepsItsFirstShapeAndPorts() throws Exception {
    Layout first = LocalCluster.openOrCreate(folder, new ClusterShape(3, 3, 3, 1)).layout();

    assertThat(LocalCluster.openOrCreate(folder, new ClusterShape(5, 9, 9, 2)).layout())
        .isEqualTo(first);
  }

  @Test
  void dataWhoseLayoutIsLostIsNotGivenANewOne() throws IOException {
    Files.createDirectories(folder.resolve("nodes/catalog-1/data"));

    assertThatThrownBy(() -> LocalCluster.openOrCreate(folder, ClusterShape.storageOnly(3, 3)))
        .hasMessageContaining("use another folder");
  }

  @Test
  void aDamagedLayoutIsAClearError() throws IOException {
    Files.writeString(folder.resolve("cluster.json"), "{\"shape\": ");

    assertThatThrownBy(() -> LocalCluster.open(folder)).hasMessageContaining("json is damaged");
  }

  @Test
  void theHeapsOfASmallClusterLeaveALaptopRoomForOtherThings() {
    var shape = new ClusterShape(4, 4, 4, 2);
    var laptop = new Machine(8, 8 << 10);

    long totalMib =
        plan(shape).nodes().stream()
            .flatMap(node -> laptop.jvmOptions(node.role(), shape, List.of()).stream())
            .filter(option -> option.startsWith("-Xmx"))
            .mapToLong(option -> Long.parseLong(option.replaceAll("\\D", "")))
            .sum();

    assertThat(totalMib).isBetween(3L << 10, 5L << 10);
  }

  @Test
  void onlyALargeClusterGivesWayToItsClientsAndTakesItsMemoryAtOnce() {
    var few = new ClusterShape(4, 4, 4, 2);
    var many = new ClusterShape(15, 30, 30, 2);
    var roomy = new Machine(32, 128 << 10);
    String touch = "-XX:+AlwaysPreTouch";

    String nice = "-XX:JavaPriority5_To_OSPriority=10";
    assertThat(roomy.jvmOptions(Role.SERVER, few, List.of())).doesNotContain(nice);
    assertThat(roomy.jvmOptions(Role.SERVER, many, List.of()).contains(nice))
        .isEqualTo(OS.LINUX.isCurrentOs());
    assertThat(roomy.jvmOptions(Role.SERVER, few, List.of())).doesNotContain(touch);
    assertThat(roomy.jvmOptions(Role.SERVER, many, List.of())).contains(touch);
    assertThat(new Machine(32, 32 << 10).jvmOptions(Role.SERVER, many, List.of()))
        .doesNotContain(touch);
  }

  @Test
  void coordinatorsKeepTheOptimisingCompilerInASmallCrowd() {
    var shape = new ClusterShape(3, 0, 3, 2);
    var sevenCores = new Machine(7, 64 << 10);
    String optimising = "-XX:TieredStopAtLevel=4";

    assertThat(sevenCores.jvmOptions(Role.COORDINATOR, shape, List.of())).contains(optimising);
    assertThat(sevenCores.jvmOptions(Role.FILE_NODE, shape, List.of())).doesNotContain(optimising);
    assertThat(new Machine(3, 64 << 10).jvmOptions(Role.COORDINATOR, shape, List.of()))
        .doesNotContain(optimising);
  }

  @Test
  void onlySmallHeapsOnAStarvedMachineGetTheSerialCollector() {
    var shape = new ClusterShape(4, 4, 4, 2);
    var starved = new Machine(2, 64 << 10);
    String serial = "-XX:+UseSerialGC";

    assertThat(starved.jvmOptions(Role.SERVER, shape, List.of("-Xmx256m")))
        .contains(serial)
        .doesNotContain("-XX:+UseG1GC");
    for (var tuned :
        List.of(List.<String>of(), List.of("-Xmx2g"), List.of("-Xmx256m", "-XX:+UseG1GC"))) {
      assertThat(starved.jvmOptions(Role.SERVER, shape, tuned)).doesNotContain(serial);
    }
    assertThat(new Machine(8, 64 << 10).jvmOptions(Role.SERVER, shape, List.of("-Xmx256m")))
        .doesNotContain(serial);
  }

  private static Layout plan(ClusterShape shape) {
    return Layout.plan(shape, new AtomicInteger(10_000)::getAndIncrement);
  }

  @Test
  void aCrowdedServersHeapIsFixedUnlessTheUserHasSizedIt() {
    var machine = new Machine(32, 128 << 10);
    var shape = new ClusterShape(15, 30, 30, 2);

    assertThat(machine.jvmOptions(Role.SERVER, shape, List.of()))
        .contains("-Xms1092m", "-Xmx1092m", "-XX:+AlwaysPreTouch");
    assertThat(machine.jvmOptions(Role.SERVER, shape, List.of("-Xmx512m")))
        .contains("-Xms256m")
        .endsWith("-Xmx512m");
  }
}
