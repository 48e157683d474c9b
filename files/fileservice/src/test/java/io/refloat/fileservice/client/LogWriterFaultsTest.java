package io.refloat.fileservice.client;

import static io.refloat.fileservice.LocalFileService.PATIENCE;
import static io.refloat.storage.StorageException.Reason.FENCED;
import static io.refloat.storage.StorageException.Reason.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.refloat.environment.Timeouts;
import io.refloat.fileservice.LocalFileService;
import io.refloat.fileservice.LocalNode;
import io.refloat.protocol.files.Segment;
import io.refloat.storage.FencedLog;
import io.refloat.storage.LogReader;
import io.refloat.storage.LogWriter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogWriterFaultsTest extends FaultScenario {
  @ParameterizedTest(name = "{0} racks of {1}")
  @CsvSource({"4, 1", "4, 2", "5, 2"})
  void aWriterLeavesASilentRackWithoutTheCatalogAndItsFollowerFindsIt(int racks, int perRack)
      throws Exception {
    LocalFileService service = start(racks, perRack);
    leaveASilentRack(service, service.catalog()::stopAll, service.catalog()::startAll);
  }

  @ParameterizedTest(name = "3 racks of {0}")
  @CsvSource({"1", "2"})
  void onThreeRacksThatTakesTheCatalog(int perRack) throws Exception {
    leaveASilentRack(start(3, perRack), () -> {}, () -> {});
  }

  private static void leaveASilentRack(LocalFileService service, Runnable before, Runnable after)
      throws Exception {
    LogWriter writer = service.connect().createLog(PATH);
    LogReader follower = service.connect().readLog(PATH, 0);
    append(writer, 0, 10);
    assertYields(follower, 0, 10);
    List<LocalNode> holders = service.holders(current(service));
    assertThat(holders.stream().map(LocalNode::rack)).hasSize(3).doesNotHaveDuplicates();

    before.run();
    service.rack(holders.getFirst().rack()).forEach(node -> node.disk().hang());
    append(writer, 10, 500);

    after.run();
    assertYields(follower, 10, 500);
    assertFencesAt(service.connect(), 500);
  }

  @ParameterizedTest(name = "{0} racks of {1}")
  @CsvSource({"1, 4", "2, 2"})
  void fewRacksStillGetThreeCopiesAndSurviveASilentNode(int racks, int perRack) throws Exception {
    LocalFileService service = start(racks, perRack);
    LogWriter writer = service.connect().createLog(PATH);
    append(writer, 0, 10);
    assertThat(service.holders(current(service))).hasSize(3);
    for (Segment segment : service.lookUp(PATH).getLog().getSegmentsList()) {
      assertThat(service.holders(segment).stream().map(LocalNode::rack).distinct()).hasSize(racks);
    }
    service.holders(current(service)).getFirst().disk().hang();
    append(writer, 10, 20);
    assertFencesAt(service.connect(), 20);
  }

  /** On a busy machine a stutter may outlast the usual allowance, so this can only pass sooner. */
  @Test
  void aWriterLeavesACopyThatOnlyStuttersAndLosesNothing() throws Exception {
    LocalFileService service = start(4, 1);
    LogWriter writer = service.connect().createLog(PATH);
    append(writer, 0, 1);
    Segment first = current(service);
    LocalNode stuttering = service.holders(first).getFirst();
    var appended = new AtomicInteger(1);
    await()
        .atMost(PATIENCE)
        .until(
            () -> {
              stuttering.disk().hang();
              CompletableFuture<Long> append = writer.append(entry(appended.getAndIncrement()));
              Thread.sleep(Timeouts.DEFAULT.lag().dividedBy(4).multipliedBy(3));
              stuttering.disk().heal();
              append.join();
              return !service.lookUp(PATH).getLog().getSegmentsList().contains(first);
            });
    assertFencesAt(service.connect(), appended.get());
  }

  @Test
  void aWriterOnTwoCopiesReturnsToThreeWhenItCan() throws Exception {
    LocalFileService service = start(3, 1);
    LogWriter writer = service.connect().createLog(PATH);
    append(writer, 0, 10);
    LocalNode lost = service.nodes().getFirst();
    lost.close();
    append(writer, 10, 20);
    lost.start();
    await()
        .atMost(PATIENCE)
        .untilAsserted(
            () -> {
              writer.append(new byte[0]).join();
              assertThat(service.holders(current(service))).hasSize(3);
            });
  }

  @Test
  void aWriterIsConfirmedWithoutAnyDiskButOnlyByEveryCopy() throws Exception {
    LocalFileService service = start(3, 1);
    LogWriter writer = service.connect().createLog(PATH);
    await()
        .atMost(PATIENCE)
        .until(
            () -> {
              writer.append(new byte[0]).join();
              service.nodes().forEach(node -> node.disk().hang());
              boolean confirmed = writer.confirmUnfenced(_ -> {}).join();
              service.nodes().forEach(node -> node.disk().heal());
              return confirmed;
            });

    // A fence may have reached that copy alone.
    String rack = writer.clocks().getLast().rack();
    service.nodes().stream().filter(it -> it.rack().equals(rack)).forEach(LocalNode::close);
    CompletableFuture<Boolean> confirmed = writer.confirmUnfenced(_ -> {});

    // The writer may already have gone on to a segment that has no copy there.
    boolean needsThatCopy = writer.clocks().stream().anyMatch(it -> it.rack().equals(rack));
    assertThat(confirmed.join() && needsThatCopy).isFalse();
  }

  /** Hazard 3: storage rejects a sync, yet a waiting writer is told of success. */
  @Test
  void nothingIsAcknowledgedWhileOnlyOneDiskWorks() throws Exception {
    LocalFileService service = start(3, 1);
    LogWriter writer = service.connect(Duration.ofSeconds(2)).createLog(PATH);
    append(writer, 0, 10);
    service.nodes().get(0).disk().failSyncs();
    append(writer, 10, 20);
    service.nodes().get(1).disk().fill();
    assertFails(UNAVAILABLE, () -> writer.append(entry(20)).join());
    service.nodes().forEach(node -> node.disk().heal());
    assertFails(UNAVAILABLE, () -> writer.append(entry(21)).join());
    assertThat(service.connect().fenceLog(PATH).end()).isBetween(20L, 21L);
  }

  /** Hazard 1: a writer is held up while it changes segments, and goes on after the fence. */
  @Test
  void aWriterThatWakesAfterTheFenceCanUseNoSpareAndMakeNoSegment() throws Exception {
    LocalFileService service = start(4, 1);
    LogWriter writer = service.connect().createLog(PATH);
    append(writer, 0, 10);
    service.nodes().forEach(node -> node.disk().hang());
    CompletableFuture<Long> stuck = writer.append(entry(10));
    FencedLog fenced = service.connect().fenceLog(PATH);
    service.nodes().forEach(node -> node.disk().heal());
    assertFails(FENCED, stuck::join);
    assertThat(fenced.end()).isEqualTo(10);
    assertFencesAt(service.connect(), 10);
  }

  @Test
  void aFollowerIsNotGivenAnEntryThatSomeCopyLacks() throws Exception {
    LocalFileService service = start(2, 1);
    LogWriter writer = service.connect().createLog(PATH);
    LogReader follower = service.connect().readLog(PATH, 0);
    append(writer, 0, 10);
    assertYields(follower, 0, 10);
    Segment segment = current(service);
    LocalNode quick = service.nodes().getLast();
    long before = quick.sizeOf(idOf(segment));
    service.nodes().getFirst().disk().hang();
    writer.append(entry(10));
    await().atMost(PATIENCE).until(() -> quick.sizeOf(idOf(segment)) > before);
    assertThat(follower.next(Duration.ofMillis(300))).isEqualTo(new LogReader.Idle());
    service.nodes().getFirst().disk().heal();
    assertYields(follower, 10, 11);
  }

  @Test
  void aLongLogIsCutIntoSpansAndTrimmingDropsThem() throws Exception {
    LocalFileService service = start(4, 1);
    LogWriter writer = service.connect().createLog(PATH);
    var megabyte = new byte[1 << 20];
    await()
        .atMost(PATIENCE)
        .until(
            () -> {
              IntStream.range(0, 7).forEach(_ -> writer.append(megabyte));
              writer.append(megabyte).join();
              return sealedSegments(service) >= 3;
            });
    long last = writer.append(entry(0)).join();
    writer.trim(last);
    await().atMost(PATIENCE).until(() -> sealedSegments(service) <= 1);
    FencedLog fenced = service.connect().fenceLog(PATH);
    assertThat(fenced.spans()).extracting(FencedLog.Span::first).containsExactly(last);
    assertThat(fenced.end()).isEqualTo(last + 1);
  }

  @Test
  void aWriterCarriesOnAfterEverythingElseRestarts() throws Exception {
    LocalFileService service = start(3, 1);
    LogWriter writer = service.connect().createLog(PATH);
    append(writer, 0, 10);
    service.catalog().stopAll();
    service.nodes().forEach(LocalNode::close);
    writer.append(entry(10));
    service.nodes().forEach(LocalNode::start);
    service.catalog().startAll();
    append(writer, 11, 20);
    assertFencesAt(service.connect(), 20);
  }

  @Test
  void appendsBlockOnceTooMuchIsUnacknowledgedAndGoOnWhenTheDisksDo() {
    LocalFileService service = start(3, 1);
    LogWriter writer = service.connect().createLog(PATH);
    var entry = new byte[1 << 20];
    int allowed = AppendQueue.MAX_BYTES / entry.length;
    var accepted = new CopyOnWriteArrayList<CompletableFuture<Long>>();
    service.nodes().forEach(node -> node.disk().hang());

    Thread appending =
        Thread.startVirtualThread(
            () -> IntStream.range(0, allowed + 2).forEach(_ -> accepted.add(writer.append(entry))));
    await()
        .atMost(PATIENCE)
        .until(() -> accepted.size() >= allowed && appending.getState() != Thread.State.RUNNABLE);
    assertThat(accepted).hasSize(allowed).noneMatch(CompletableFuture::isDone);
    service.nodes().forEach(node -> node.disk().heal());

    await().atMost(PATIENCE).until(() -> !appending.isAlive());
    assertThat(accepted.getLast()).succeedsWithin(PATIENCE).isEqualTo(allowed + 1L);
  }

  private static long sealedSegments(LocalFileService service) {
    return service.lookUp(PATH).getLog().getSegmentsList().stream()
        .filter(Segment::hasSealed)
        .count();
  }
}
