package io.refloat.fileservice.client;

import static io.refloat.storage.StorageException.Reason.CORRUPT;
import static io.refloat.storage.StorageException.Reason.FENCED;
import static io.refloat.storage.StorageException.Reason.UNAVAILABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.fileservice.LocalFileService;
import io.refloat.fileservice.LocalNode;
import io.refloat.fileservice.segment.Frames;
import io.refloat.protocol.files.Segment;
import io.refloat.storage.LogReader;
import io.refloat.storage.LogWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FenceFaultsTest extends FaultScenario {
  enum BadDisk {
    EMPTY,
    OLD,
    CORRUPT
  }

  @Test
  void aLoneCopyIsNotBelievedWhileTheOthersCannotBeRead() throws Exception {
    LocalFileService service = start(4, 1);
    List<LocalNode> holders = service.holders(abandonLog(service, 10));
    restartWithFailingReads(holders);
    holders.getFirst().disk().failReads(false);
    assertFails(UNAVAILABLE, () -> service.connect().fenceLog(PATH));

    holders.getLast().disk().failReads(false);

    assertFencesAt(service.connect(), 10);
  }

  private static void restartWithFailingReads(List<LocalNode> holders) {
    holders.forEach(LocalNode::close);
    holders.forEach(node -> node.disk().failReads(true));
    holders.forEach(LocalNode::start);
  }

  /**
   * Hazards 15 and 33: a hung node blocks no fence, and the writer is not acknowledged after it.
   */
  @Test
  void aFenceGoesAheadWithoutAHungNode() throws Exception {
    LocalFileService service = start(4, 1);
    LogWriter writer = service.connect().createLog(PATH);
    append(writer, 0, 10);
    LocalNode hung = service.holders(current(service)).getFirst();
    service.catalog().stopAll(); // or the writer would hear of the kill and seal for itself
    hung.silence();
    service.catalog().startAll();
    assertFencesAt(service.connect(), 10);
    assertFails(FENCED, () -> writer.append(entry(10)).join());
  }

  @Test
  void aLoneWitnessIsEnoughOnceItsBytesAreOnASecondNode() throws Exception {
    LocalFileService service = start(1, 6);
    Segment segment = abandonLog(service, 10);
    List<LocalNode> holders = service.holders(segment);
    holders.get(0).silence();
    holders.get(1).close();
    assertThat(service.connect().fenceLog(PATH).end()).isEqualTo(10);
    holders.get(2).close();
    assertFencesAt(service.connect(), 10);
  }

  /** Hazard 16: a wiped, old or corrupt copy says "absent" about an acknowledged entry. */
  @ParameterizedTest
  @EnumSource
  void aBadDiskThatAnswersFirstCutsNothingOff(BadDisk kind) throws Exception {
    LocalFileService service = start(3, 1);
    LocalNode bad = service.nodes().getFirst();
    FileService client = service.connect();
    LogWriter writer = client.createLog(PATH);
    append(writer, 0, 5);
    Map<Path, byte[]> old = bad.save();
    append(writer, 5, 10);
    Segment segment = current(service);
    crash(service, client);
    service.nodes().forEach(LocalNode::close);
    switch (kind) {
      case EMPTY -> bad.restore(Map.of());
      case OLD -> bad.restore(old);
      case CORRUPT -> {
        bad.flipBit(idOf(segment), 20);
        bad.start();
      }
    }
    assertFails(UNAVAILABLE, () -> service.connect(LITTLE_PATIENCE).fenceLog(PATH));
    service.nodes().get(1).start();
    service.nodes().get(2).start();
    assertFencesAt(service.connect(), 10);
  }

  @Test
  void aLogWithNoSoundCopyIsAnErrorAndNotAnEmptyLog() throws Exception {
    LocalFileService service = start(3, 1);
    Segment segment = abandonLog(service, 10);
    for (LocalNode node : service.nodes()) {
      node.close();
      node.flipBit(idOf(segment), 20);
    }
    service.nodes().forEach(LocalNode::start);
    assertFails(CORRUPT, () -> service.connect().fenceLog(PATH));
  }

  /** Hazard 7: a read that times out in mid-log is taken for the end of the log. */
  @Test
  void aReadThatCannotBeServedIsAnErrorAndMayBeRepeated() throws Exception {
    LocalFileService service = start(3, 1);
    abandonLog(service, 10);
    service.connect().fenceLog(PATH);
    LogReader reader = service.connect(Duration.ofSeconds(2)).readLog(PATH, 0);
    for (LocalNode node : service.nodes()) {
      node.disk().hang();
    }
    assertFails(UNAVAILABLE, () -> reader.next(Duration.ofMillis(10)));
    service.nodes().forEach(node -> node.disk().heal());
    assertYields(reader, 0, 10);
  }

  /** Hazard 17: a fence is forgotten on restart. */
  @Test
  void aFenceOutlastsARestartOfEverything() throws Exception {
    LocalFileService service = start(3, 1);
    LogWriter writer = service.connect().createLog(PATH);
    append(writer, 0, 10);
    service.connect().fenceLog(PATH);
    service.catalog().stopAll();
    service.nodes().forEach(LocalNode::start);
    service.catalog().startAll();
    assertFails(FENCED, () -> writer.append(entry(10)).join());
    assertFencesAt(service.connect(), 10);
  }

  /** Until a sync, a disk may store sectors in any order, and those that it has not are zeros. */
  @Test
  void aPowerCutThatLeavesAHoleInEveryCopysUnsyncedTailNeedsNoHuman() throws IOException {
    LocalFileService service = start(3, 1);
    FileService writersClient = service.connect();
    append(writersClient.createLog(PATH), 0, 5);
    Segment segment = current(service);
    byte[] large = "x".repeat(3000).getBytes(UTF_8);
    ByteBuffer tail =
        Frames.encode(idOf(segment), 5, List.of(ByteBuffer.wrap(large), ByteBuffer.wrap(entry(6))))
            .bytes();
    service.catalog().stopAll();
    writersClient.close();
    service.nodes().forEach(LocalNode::close);

    for (LocalNode node : service.holders(segment)) {
      node.alter(
          idOf(segment),
          synced -> {
            var torn = ByteBuffer.allocate(synced.length + tail.limit());
            return torn.put(synced).put(tail.duplicate()).put(1024, new byte[512]).array();
          });
    }
    service.catalog().startAll();
    service.nodes().forEach(LocalNode::start);
    service.awaitNodes();

    assertFencesAt(service.connect(), 5);
  }

  /** Writes a log whose writer then dies, and returns the open segment that it leaves. */
  private static Segment abandonLog(LocalFileService service, int entries) throws IOException {
    FileService client = service.connect();
    append(client.createLog(PATH), 0, entries);
    Segment segment = current(service);
    crash(service, client);
    return segment;
  }

  /** Closes a client while the catalog is away, so that it seals nothing. */
  private static void crash(LocalFileService service, FileService client) {
    service.catalog().stopAll();
    client.close();
    service.catalog().startAll();
  }
}
