package io.refloat.hdfs;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.storage.StorageSpace;
import io.refloat.storage.StorageSpace.Level;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.apache.hadoop.fs.StorageType;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.server.protocol.DatanodeStorage;
import org.apache.hadoop.hdfs.server.protocol.DatanodeStorageReport;
import org.apache.hadoop.hdfs.server.protocol.StorageReport;
import org.junit.jupiter.api.Test;

class HdfsSpaceTest {
  private static final long GIB = 1 << 30;

  private int nodes;

  @Test
  void serversKeepLessLogAndThenRefusePutsAndThenFiles() {
    assertThat(HdfsSpace.of(8 * GIB, 1024 * GIB)).isEqualTo(StorageSpace.AMPLE);
    StorageSpace tight = HdfsSpace.of(5 * GIB, 1024 * GIB);
    assertThat(tight.isFull()).isFalse();
    assertThat(tight.unflushedBytes()).isLessThan(GIB);
    assertThat(HdfsSpace.of(3 * GIB, 1024 * GIB).level()).isEqualTo(Level.FULL);
    assertThat(HdfsSpace.of(GIB, 1024 * GIB).level()).isEqualTo(Level.EXHAUSTED);
  }

  @Test
  void whatEachVolumeKeepsBackIsNoRoom() {
    assertThat(levelOf(node("a", 1, 1), node("b", 1, 1), node("c", 1, 1)))
        .isEqualTo(Level.EXHAUSTED);
    assertThat(levelOf(node("a", 2, 1), node("b", 2, 1), node("c", 2, 1)))
        .isEqualTo(Level.AVAILABLE);
  }

  @Test
  void norIsRoomInOneRackAlone() {
    assertThat(levelOf(node("a", 90), node("a", 90), node("b", 1), node("c", 1)))
        .isEqualTo(Level.EXHAUSTED);
    assertThat(levelOf(node("a", 90), node("b", 90), node("c", 0))).isEqualTo(Level.AVAILABLE);
  }

  @Test
  void norIsRoomOnVolumesOfATypeThatNewBlocksDoNotGoTo() {
    assertThat(levelOf(withArchive("a"), withArchive("b"), withArchive("c")))
        .isEqualTo(Level.EXHAUSTED);
  }

  /** The NameNode does not know what a volume keeps back, so it never thinks one full. */
  @Test
  void norIsRoomOnVolumesThatThePolicyFallsBackTo() {
    var reports = List.of(withArchive("a"), withArchive("b"), withArchive("c"));
    StorageType[] disk = {StorageType.DISK};
    StorageType[] archive = {StorageType.ARCHIVE};
    StorageType[] both = {StorageType.DISK, StorageType.ARCHIVE};
    StorageType[] absent = {StorageType.SSD};

    assertThat(roomUnder(disk, archive, reports, GIB)).isZero();
    assertThat(roomUnder(both, both, reports, GIB)).isZero();
    assertThat(roomUnder(absent, archive, reports, GIB)).isGreaterThan(200 * GIB);
    assertThat(roomUnder(disk, archive, reports, 0)).isGreaterThan(200 * GIB);
  }

  /** Two copies of three must fall back, so the room of one rack does not make up for theirs. */
  @Test
  void butTheyMustHaveRoomIfOnlyOneRackHasThePolicysOwnType() {
    var reports = List.of(withArchive("a"), node("b", 1), node("c", 1));
    StorageType[] archive = {StorageType.ARCHIVE};
    StorageType[] disk = {StorageType.DISK};

    assertThat(roomUnder(archive, disk, reports, GIB)).isZero();
  }

  private static long roomUnder(
      StorageType[] types,
      StorageType[] fallbacks,
      List<DatanodeStorageReport> reports,
      long kept) {
    return HdfsSpace.usable(reports, Set.of(types), Set.of(fallbacks), kept).remaining();
  }

  private DatanodeStorageReport withArchive(String rack) {
    DatanodeStorageReport full = node(rack, 1);
    var archive = new DatanodeStorage("cold", DatanodeStorage.State.NORMAL, StorageType.ARCHIVE);
    return new DatanodeStorageReport(
        full.getDatanodeInfo(),
        new StorageReport[] {
          full.getStorageReports()[0],
          new StorageReport(archive, false, 99 * GIB, 0, 99 * GIB, 0, 0)
        });
  }

  @Test
  void aDataNodeThatIsTheFirstToBeBackIsNotFull() {
    assertThat(levelOf(node("a", 90))).isEqualTo(Level.AVAILABLE);
  }

  private static Level levelOf(DatanodeStorageReport... reports) {
    HdfsSpace.Room room = HdfsSpace.usable(List.of(reports), Set.of(StorageType.DISK), GIB);
    return HdfsSpace.of(room.remaining(), room.capacity()).level();
  }

  /** Each of its volumes has 100 GiB, of which so many are free. */
  private DatanodeStorageReport node(String rack, long... free) {
    DatanodeInfo node =
        new DatanodeInfo.DatanodeInfoBuilder()
            .setIpAddr("10.0.0." + ++nodes)
            .setNetworkLocation("/" + rack)
            .setCapacity(100 * GIB * free.length)
            .build();
    var storage = new DatanodeStorage("volume");
    return new DatanodeStorageReport(
        node,
        LongStream.of(free)
            .mapToObj(it -> new StorageReport(storage, false, 100 * GIB, 0, it * GIB, 0, 0))
            .toArray(StorageReport[]::new));
  }

  @Test
  void aNameNodeThatKnowsNoDataNodeYetIsNotFull() {
    assertThat(HdfsSpace.of(0, 0)).isEqualTo(StorageSpace.AMPLE);
  }
}
