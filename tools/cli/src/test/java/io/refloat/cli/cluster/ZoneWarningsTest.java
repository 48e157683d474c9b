package io.refloat.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.localcluster.Role;
import io.refloat.protocol.files.CatalogStatus;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ZoneWarningsTest {
  private final Map<Role, List<String>> racks =
      new EnumMap<>(
          Map.of(
              Role.CATALOG,
              in("aaabbbccc"),
              Role.FILE_NODE,
              in("aabbcc"),
              Role.COORDINATOR,
              in("abc"),
              Role.SERVER,
              in("aabbcc")));

  @Test
  void theUsualLayoutGetsNone() {
    assertThat(warningsWithDisksAt(50)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "CATALOG, aabbc, A lost zone can leave 3",
    "COORDINATOR, bb, Zone b has 2 of the 2 coordinators",
    "SERVER, abccc, Zone c has 3 of the 5 servers",
    "FILE_NODE, abc, under three copies"
  })
  void eachRoleIsJudged(Role role, String zones, String warning) {
    racks.put(role, in(zones));
    assertThat(warningsWithDisksAt(0)).singleElement().asString().contains(warning);
  }

  @Test
  void soIsTheRoomThatWouldBeLeft() {
    assertThat(warningsWithDisksAt(60)).singleElement().asString().contains("four fifths");
  }

  @Test
  void soIsANodeWithoutAZone() {
    racks.put(Role.FILE_NODE, List.of("a/r", "b/r", "r"));
    assertThat(warningsWithDisksAt(0)).singleElement().asString().contains("no zone");
  }

  private List<String> warningsWithDisksAt(int percent) {
    var storage = CatalogStatus.newBuilder();
    for (String rack : in("aabbcc")) {
      storage.addFileNodesBuilder().setRack(rack).setDiskBytes(100);
      storage.addUsageBuilder().setBytes(percent);
    }
    return ZoneWarnings.of(racks, storage.build());
  }

  private static List<String> in(String zones) {
    return zones.chars().mapToObj(zone -> (char) zone + "/rack").toList();
  }
}
