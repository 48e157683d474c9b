package io.refloat.hdfs;

import static io.refloat.hdfs.names.HdfsTree.CHUNK_BYTES;
import static io.refloat.storage.StorageException.Reason.CORRUPT;
import static io.refloat.storage.StorageException.Reason.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.refloat.hdfs.local.LocalDaemons;
import io.refloat.storage.FencedLog;
import io.refloat.storage.SharedStorage;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.hadoop.hdfs.DFSClient;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;
import org.apache.hadoop.hdfs.protocolPB.InterDatanodeProtocolTranslatorPB;
import org.apache.hadoop.hdfs.server.common.HdfsServerConstants;
import org.apache.hadoop.hdfs.server.datanode.DataNodeFaultInjector;
import org.apache.hadoop.hdfs.server.protocol.BlockRecoveryCommand.RecoveringBlock;
import org.apache.hadoop.net.NetUtils;
import org.apache.hadoop.security.UserGroupInformation;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Open logs after all of HDFS has restarted. To save time, most of them share one restart. */
class HdfsRestartTest {
  private static final List<String> DATA_NODES = List.of("a1", "b1", "c1", "d1");
  private static final int ENTRIES = 20;
  private static final Map<Harm, Crashed> logs = new EnumMap<>(Harm.class);
  private static TestHdfs hdfs;
  private static SharedStorage storage;

  /** What became of the three copies of a log. */
  enum Harm {
    NONE,
    NONE_YET_BUT_HDFS_CLOSES_IT,
    ONE_IS_OLD,
    ONE_IS_OLD_AND_HDFS_CLOSES_IT,
    ONE_IS_OLD_AND_A_LOWERED_LIMIT_CLOSES_IT,
    ONE_IS_CUT,
    ONE_IS_EMPTY,
    ONE_IS_GONE,
    TWO_ARE_GONE,
    TWO_ARE_OLD,
    EACH_HAS_ANOTHER_BAD_CHUNK,
    ALL_ARE_EMPTY_AND_HDFS_CLOSES_IT,
    ALL_END_IN_ZEROS,
    ALL_END_IN_ZEROS_AND_HDFS_CLOSES_IT,
    ALL_HAVE_THE_SAME_BAD_CHUNK
  }

  private record Crashed(TestLog log, String file, LocatedBlock block) {
    /** More than an old copy has is on record for its last segment. */
    static Crashed withItsLengthOnRecord(String name) throws IOException {
      TestLog log = new TestLog(hdfs, name + "/log");
      log.writeAndCrashOnceRecorded(ENTRIES * CHUNK_BYTES);
      return new Crashed(log, log.files().getLast(), log.lastBlock());
    }

    /** A writer leaves a segment whose sync is slow, but each harm is meant for all the entries. */
    static Crashed inItsFirstSegment(String name) throws IOException {
      for (int attempt = 1; ; attempt++) {
        TestLog log = new TestLog(hdfs, name + "/" + attempt + "/log").write(ENTRIES);
        log.crash();
        if (log.files().size() == 1 && log.lastBlock().getLocations().length == 3) {
          return new Crashed(log, log.files().getLast(), log.lastBlock());
        }
      }
    }
  }

  @BeforeAll
  static void restartWithHarmedCopies(@TempDir Path disks) throws IOException {
    hdfs = new TestHdfs(disks, DATA_NODES, Map.of());
    for (Harm harm : Harm.values()) {
      logs.put(harm, Crashed.inItsFirstSegment(harm.name()));
    }
    hdfs.stop(DATA_NODES);
    for (String name : DATA_NODES) {
      hdfs.makeLookCrashed(name);
    }
    for (Harm harm : Harm.values()) {
      inflict(harm, logOf(harm).block());
    }
    hdfs.restartNameNodeAnd(DATA_NODES);
    storage = hdfs.connect();
  }

  @AfterAll
  static void stopHdfs() {
    storage.close();
    hdfs.close();
  }

  @ParameterizedTest
  @EnumSource(
      mode = EnumSource.Mode.MATCH_NONE,
      names = {".*CLOSES_IT", ".*SAME_BAD_CHUNK"})
  void rivalFencesAllFindEveryAcknowledgedEntry(Harm harm) throws Exception {
    TestLog log = logOf(harm).log();
    Callable<FencedLog> fence = () -> storage.fenceLog(log.path);
    try (var threads = Executors.newCachedThreadPool()) {
      for (Future<FencedLog> result : threads.invokeAll(List.of(fence, fence, fence))) {
        assertThat(result.get()).isEqualTo(fence.call());
      }
    }
    log.assertWholeOnceFenced(storage);
  }

  @Test
  void aCopyThatARivalFenceHoldsIsWaitedFor() throws IOException {
    Crashed crashed = Crashed.inItsFirstSegment("held");
    List<String> holders = holdersOf(crashed.block());
    hdfs.stop(holders);
    for (String name : holders) {
      hdfs.makeLookCrashed(name);
    }
    inflict(Harm.TWO_ARE_OLD, crashed.block());
    hdfs.start(holders);
    letARivalHold(crashed, 2);
    crashed.log().assertWholeOnceFenced(storage);
  }

  /** One old disk is enough here, since it passes for current. */
  @Test
  void soAreTwoBesideOneThatPassesForCurrent() throws IOException {
    Crashed crashed = Crashed.inItsFirstSegment("both-held");
    hdfs.start(stopAllAndUpgradeTheFirstWithAnOldCopy(crashed).subList(1, 3));
    letARivalHold(crashed, 1, 2);
    crashed.log().assertWholeOnceFenced(storage);
  }

  /** Makes the first of a fence's two calls, with a stamp that is a little newer than ours. */
  private static void letARivalHold(Crashed crashed, int... places) throws IOException {
    String other = crashed.log().path.name() + "-rival";
    long stamp = Crashed.inItsFirstSegment(other).block().getBlock().getGenerationStamp() + 4;
    var configuration = ClientConfiguration.load();
    for (int place : places) {
      try (var dataNode =
          new InterDatanodeProtocolTranslatorPB(
              hdfs.addressForCalls(holdersOf(crashed.block()).get(place)),
              UserGroupInformation.getLoginUser(),
              configuration,
              NetUtils.getDefaultSocketFactory(configuration),
              3_000)) {
        dataNode.initReplicaRecovery(
            new RecoveringBlock(crashed.block().getBlock(), new DatanodeInfo[0], stamp));
      }
    }
  }

  @Test
  void zerosCountForNothingInASegmentThatHdfsHasClosed() throws IOException {
    Crashed crashed = logOf(Harm.ALL_END_IN_ZEROS_AND_HDFS_CLOSES_IT);
    expireLease(crashed);
    awaitClosed(crashed);
    acceptLossAsTold(refusalToFence(crashed));
    crashed.log().assertWholeOnceFenced(storage);
  }

  @Test
  void aSegmentThatHdfsHasCutToAnOldCopyIsRefusedUntilAnOperatorAcceptsTheLoss()
      throws IOException {
    Crashed crashed = logOf(Harm.ONE_IS_OLD_AND_HDFS_CLOSES_IT);
    expireLease(crashed);
    awaitClosed(crashed);
    acceptLossAsTold(refusalToFence(crashed));
    assertThat(storage.fenceLog(crashed.log().path).end()).isPositive();
  }

  /** The bound that the manual states: such a log never passes for whole. */
  @Test
  void theEntriesThatHdfsHasCutOffAreNeverLostUnseen() throws IOException {
    Crashed crashed = logOf(Harm.ONE_IS_OLD_AND_A_LOWERED_LIMIT_CLOSES_IT);
    expireLease(crashed);
    awaitClosed(crashed);

    var _ = refusalToFence(crashed);
    try (SharedStorage another = hdfs.connect()) {
      assertThatThrownBy(() -> another.fenceLog(crashed.log().path))
          .hasFieldOrPropertyWithValue("reason", CORRUPT);
    }
    acceptLossAsTold(refusalToFence(crashed));

    assertThat(storage.fenceLog(crashed.log().path).end()).isBetween(1L, ENTRIES - 1L);
  }

  @Test
  void aSegmentThatHdfsHasDroppedIsRefusedUntilAnOperatorAcceptsTheLoss() throws IOException {
    Crashed crashed = logOf(Harm.ALL_ARE_EMPTY_AND_HDFS_CLOSES_IT);
    expireLease(crashed);
    awaitClosed(crashed);
    acceptLossAsTold(refusalToFence(crashed));
    assertThat(storage.fenceLog(crashed.log().path).end()).isZero();
  }

  /** The DataNodes cut their copies before the NameNode shows the file as closed. */
  @Test
  void aSegmentThatHdfsIsStillClosingIsRefusedToo() throws IOException {
    Crashed crashed = logOf(Harm.NONE_YET_BUT_HDFS_CLOSES_IT);
    var refused = new CompletableFuture<Void>();
    DataNodeFaultInjector.set(
        new DataNodeFaultInjector() {
          @Override
          public void delay() {
            // Writes come here too.
            if (StackWalker.getInstance()
                .walk(calls -> calls.anyMatch(it -> it.getClassName().contains("BlockRecovery")))) {
              refused.join();
            }
          }
        });
    try {
      expireLease(crashed);
      refusalToFence(crashed);
    } finally {
      DataNodeFaultInjector.set(new DataNodeFaultInjector());
      refused.complete(null);
    }
  }

  /** Does what the NameNode does after the hard limit, and under its name. */
  private static void expireLease(Crashed crashed) throws IOException {
    try (DFSClient client = hdfs.hadoopClient()) {
      client.getNamenode().recoverLease(crashed.file(), HdfsServerConstants.NAMENODE_LEASE_HOLDER);
    }
  }

  private static void awaitClosed(Crashed crashed) throws IOException {
    try (DFSClient client = hdfs.hadoopClient()) {
      await().atMost(TestHdfs.PATIENCE).until(() -> client.isFileClosed(crashed.file()));
    }
  }

  private static Throwable refusalToFence(Crashed crashed) {
    Throwable refusal = catchThrowable(() -> storage.fenceLog(crashed.log().path));
    assertThat(refusal)
        .hasFieldOrPropertyWithValue("reason", CORRUPT)
        .hasMessageContaining("dfs.namenode.lease-hard-limit-sec");
    return refusal;
  }

  private static void acceptLossAsTold(Throwable refusal) throws IOException {
    Matcher command = Pattern.compile("'hdfs dfs -mkdir (\\S+)'").matcher(refusal.toString());
    assertThat(command.find()).isTrue();
    try (DFSClient client = hdfs.hadoopClient()) {
      client.mkdirs(command.group(1), null, true);
    }
  }

  @Test
  void anOperatorMaySettleForTheOnlyCopyInReach() throws IOException {
    Crashed crashed = Crashed.inItsFirstSegment("settles");
    List<String> holders = holdersOf(crashed.block());
    hdfs.stop(holders);
    hdfs.start(holders.subList(0, 1));
    try {
      acceptLossAsTold(catchThrowable(() -> storage.fenceLog(crashed.log().path)));
      crashed.log().assertWholeOnceFenced(storage);
    } finally {
      hdfs.start(holders.subList(1, 3));
    }
  }

  @Test
  void anAcknowledgedBatchThatNoCopyHasIsAnErrorAndTheLogCanStillBeDeleted() {
    TestLog log = logOf(Harm.ALL_HAVE_THE_SAME_BAD_CHUNK).log();
    assertThatThrownBy(() -> storage.fenceLog(log.path))
        .hasFieldOrPropertyWithValue("reason", CORRUPT);
    storage.delete(log.path);
    assertThat(storage.list(log.path.name(), "", 1)).isEmpty();
  }

  @Test
  void aFenceWaitsForASecondCopyWhenTheOnlyOneInReachHasRestarted() throws IOException {
    Crashed crashed = Crashed.inItsFirstSegment("waits");
    List<String> holders = holdersOf(crashed.block());
    hdfs.stop(holders);
    inflict(Harm.ONE_IS_OLD, crashed.block());
    hdfs.start(holders.subList(0, 1));
    try {
      assertThatThrownBy(() -> storage.fenceLog(crashed.log().path))
          .hasFieldOrPropertyWithValue("reason", UNAVAILABLE)
          .hasMessageContaining("too few sound copies");
    } finally {
      hdfs.start(holders.subList(1, 3));
    }
    crashed.log().assertWholeOnceFenced(storage);
  }

  /** The next segment says where this one must end, however many copies agree on less. */
  @Test
  void oldCopiesDoNotReplaceASegmentThatIsKnownToBeLonger() throws IOException {
    Crashed crashed = Crashed.inItsFirstSegment("known-end");
    crashed.log().addEmptySegment();
    List<String> holders = holdersOf(crashed.block());
    hdfs.stop(holders);
    inflict(Harm.TWO_ARE_OLD, crashed.block());
    hdfs.start(holders.subList(0, 2));
    try {
      assertThatThrownBy(() -> storage.fenceLog(crashed.log().path))
          .hasMessageContaining("too few sound copies");
    } finally {
      hdfs.start(holders.subList(2, 3));
    }
    crashed.log().assertWholeOnceFenced(storage);
  }

  @Test
  void twoOldCopiesAreRefusedIfMoreIsOnRecordAndTheWholeOneMendsTheLog() throws IOException {
    Crashed crashed = Crashed.withItsLengthOnRecord("recorded");
    List<String> holders = holdersOf(crashed.block());
    hdfs.stop(holders);
    inflict(Harm.TWO_ARE_OLD, crashed.block());
    hdfs.start(holders.subList(0, 2));
    assertRefusedUntilTheseReturn(crashed, holders.subList(2, 3));
  }

  @Test
  void soIsALoneOldCopyThatPassesForCurrent() throws IOException {
    Crashed crashed = Crashed.withItsLengthOnRecord("clock-recorded");
    List<String> holders = stopAllAndUpgradeTheFirstWithAnOldCopy(crashed);
    assertRefusedUntilTheseReturn(crashed, holders.subList(1, 3));
  }

  private static void assertRefusedUntilTheseReturn(Crashed crashed, List<String> away)
      throws IOException {
    try {
      assertThatThrownBy(() -> storage.fenceLog(crashed.log().path))
          .hasMessageContaining("too few sound copies");
    } finally {
      hdfs.start(away);
    }
    crashed.log().assertWholeOnceFenced(storage);
  }

  /** It then shows its copy as still being written. */
  @Test
  void aCopyIsNotCurrentIfItsDataNodeHasRestartedForAnUpgrade() throws IOException {
    Crashed crashed = Crashed.inItsFirstSegment("upgrade");
    // These DataNodes tell the uptime of this JVM, so the segment must seem older than that.
    try (DFSClient client = hdfs.hadoopClient()) {
      long made = client.getFileInfo(crashed.file()).getModificationTime();
      client.setTimes(crashed.file(), made - Duration.ofDays(1).toMillis(), -1);
    }
    List<String> holders = stopAllAndUpgradeTheFirstWithAnOldCopy(crashed);
    try {
      assertThatThrownBy(() -> storage.fenceLog(crashed.log().path))
          .hasMessageContaining("too few sound copies");
    } finally {
      hdfs.start(holders.subList(1, 3));
    }
    crashed.log().assertWholeOnceFenced(storage);
  }

  /** The segment seems younger than its DataNodes here, as after a clock was set back. */
  @Test
  void aCopyThatPassesForCurrentIsNotTakenAloneWhileOthersAnswer() throws IOException {
    Crashed crashed = Crashed.inItsFirstSegment("clock");
    hdfs.start(stopAllAndUpgradeTheFirstWithAnOldCopy(crashed).subList(1, 3));
    crashed.log().assertWholeOnceFenced(storage);
  }

  @Test
  void aLoneCopyIsNotCurrentAfterAnUpgradeAndASetBackThatTheNameNodeRemembers() throws IOException {
    Crashed crashed = Crashed.inItsFirstSegment("clock-remembered");
    List<String> holders = stopAllAndUpgradeTheFirstWithAnOldCopy(crashed);
    hdfs.pretendClockWasAhead(Duration.ofDays(1));
    try {
      assertThatThrownBy(() -> storage.fenceLog(crashed.log().path))
          .hasMessageContaining("too few sound copies");
    } finally {
      hdfs.pretendClockWasAhead(Duration.ofDays(-1));
      hdfs.start(holders.subList(1, 3));
    }
    crashed.log().assertWholeOnceFenced(storage);
  }

  /** The sound copies are out of reach, and nothing shows that the clock was set back. */
  @Test
  void aLoneCopyIsNotCurrentAfterAnUpgradeWhateverTheClocksSay() throws IOException {
    Crashed crashed = Crashed.inItsFirstSegment("clock-alone");
    List<String> holders = stopAllAndUpgradeTheFirstWithAnOldCopy(crashed);
    try {
      assertThatThrownBy(() -> storage.fenceLog(crashed.log().path))
          .hasMessageContaining("too few sound copies");
    } finally {
      hdfs.start(holders.subList(1, 3));
    }
    crashed.log().assertWholeOnceFenced(storage);
  }

  /** As a segment of an earlier release does not. */
  @Test
  void norIfTheSegmentDoesNotSayWhichProcessesTookIt() throws IOException {
    Crashed crashed = Crashed.inItsFirstSegment("unnamed");
    try (DFSClient client = hdfs.hadoopClient()) {
      client.removeXAttr(crashed.file(), "user.incarnations");
    }
    List<String> holders = stopAllAndUpgradeTheFirstWithAnOldCopy(crashed);
    assertRefusedUntilTheseReturn(crashed, holders.subList(1, 3));
  }

  @Test
  void aRepeatedRenameOfASegmentChangesNothing() throws IOException {
    TestLog log = new TestLog(hdfs, "repeated/log").write(1);
    List<String> files = log.files();
    log.addLastSegmentAgain();
    log.crash();
    assertThat(log.files()).isEqualTo(files);
    log.assertWholeOnceFenced(storage);
  }

  private static List<String> stopAllAndUpgradeTheFirstWithAnOldCopy(Crashed crashed)
      throws IOException {
    List<String> holders = holdersOf(crashed.block());
    hdfs.stop(holders);
    hdfs.makeLookCrashed(holders.getFirst());
    inflict(Harm.ONE_IS_OLD, crashed.block());
    Path copy =
        hdfs.filesOf(crashed.block().getBlock(), crashed.block().getLocations()[0]).getFirst();
    // Hadoop does join the name with a colon.
    Path marker = Path.of(copy.getParent() + ":." + copy.getFileName() + ".restart");
    Files.writeString(marker, Long.toString(Long.MAX_VALUE));
    hdfs.start(holders.subList(0, 1));
    return holders;
  }

  @Test
  void oneCopyIsEnoughIfItsDataNodeHasNotRestarted() throws IOException {
    Crashed crashed = Crashed.inItsFirstSegment("current");
    List<String> away = holdersOf(crashed.block()).subList(0, 2);
    hdfs.stop(away);
    try {
      crashed.log().assertWholeOnceFenced(storage);
    } finally {
      hdfs.start(away);
    }
  }

  /** As when a DataNode's thread is interrupted between a write and its own record of that. */
  @Test
  void copiesThatAreLongerThanTheirRunningDataNodesThinkCanBeFenced() throws IOException {
    Crashed crashed = Crashed.inItsFirstSegment("interrupted");
    inflict(Harm.ALL_END_IN_ZEROS, crashed.block());
    crashed.log().assertWholeOnceFenced(storage);
  }

  private static Crashed logOf(Harm harm) {
    return Objects.requireNonNull(logs.get(harm));
  }

  private static List<String> holdersOf(LocatedBlock block) {
    return Stream.<DatanodeInfo>of(block.getLocations()).map(LocalDaemons::nameOf).toList();
  }

  private static void inflict(Harm harm, LocatedBlock block) throws IOException {
    var copies = new ArrayList<Copy>();
    for (DatanodeInfo node : block.getLocations()) {
      List<Path> files = hdfs.filesOf(block.getBlock(), node);
      copies.add(new Copy(files.getFirst(), files.getLast()));
    }
    assertThat(copies).hasSize(3);
    for (int i = 0; i < copies.size(); i++) {
      copies.get(i).suffer(harm, i);
    }
  }

  private record Copy(Path bytes, Path checksums) {
    private static final int HEADER_OF_CHECKSUMS = 7;

    void suffer(Harm harm, int place) throws IOException {
      switch (harm) {
        case ONE_IS_OLD,
            ONE_IS_OLD_AND_HDFS_CLOSES_IT,
            ONE_IS_OLD_AND_A_LOWERED_LIMIT_CLOSES_IT,
            TWO_ARE_OLD -> {
          if (place < (harm == Harm.TWO_ARE_OLD ? 2 : 1)) {
            cut(bytes, 5 * CHUNK_BYTES);
            cut(checksums, HEADER_OF_CHECKSUMS + 5 * Integer.BYTES);
          }
        }
        case ONE_IS_CUT -> cut(bytes, place == 1 ? 5_000 : Files.size(bytes));
        case ONE_IS_EMPTY -> cut(bytes, place == 2 ? 0 : Files.size(bytes));
        case ONE_IS_GONE, TWO_ARE_GONE -> {
          if (place < (harm == Harm.ONE_IS_GONE ? 1 : 2)) {
            Files.delete(bytes);
            Files.delete(checksums);
          }
        }
        case EACH_HAS_ANOTHER_BAD_CHUNK -> damageChunk(3 + place);
        case ALL_HAVE_THE_SAME_BAD_CHUNK -> damageChunk(3);
        case ALL_END_IN_ZEROS, ALL_END_IN_ZEROS_AND_HDFS_CLOSES_IT -> {
          Files.write(bytes, new byte[60 * CHUNK_BYTES], StandardOpenOption.APPEND);
          Files.write(checksums, new byte[60 * Integer.BYTES], StandardOpenOption.APPEND);
        }
        case ALL_ARE_EMPTY_AND_HDFS_CLOSES_IT -> cut(bytes, 0);
        case NONE, NONE_YET_BUT_HDFS_CLOSES_IT -> {}
      }
    }

    private void damageChunk(int chunk) throws IOException {
      try (var file = new RandomAccessFile(bytes.toFile(), "rw")) {
        file.seek((long) chunk * CHUNK_BYTES + 30);
        file.write(0xff);
      }
    }

    private static void cut(Path path, long length) throws IOException {
      try (var file = new RandomAccessFile(path.toFile(), "rw")) {
        file.setLength(length);
      }
    }
  }
}
