package io.refloat.client;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.refloat.client.ScriptedCluster.Server;
import io.refloat.protocol.data.Got;
import io.refloat.protocol.data.Refusal;
import io.refloat.protocol.data.ScanReply;
import io.refloat.protocol.data.ScanRequest;
import io.refloat.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Spliterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ScannerTest {
  /** Row "c" has five columns and the others one. A reply holds one row, and two of its columns. */
  static final List<String> CELLS = List.of("a1", "b1", "c1", "c2", "c3", "c4", "c5", "d1", "e1");

  @Test
  void thePositionIsBeforeTheRowsThatAnIteratorHasLeft() {
    Simulation.run(
        1,
        simulation -> {
          var cluster = new ScriptedCluster(simulation);
          var page = ScanReply.newBuilder();
          List.of("a", "b").forEach(key -> page.addRowsBuilder().setKey(copyFromUtf8(key)));
          serverOfCells(cluster).onScan = _ -> page.build();
          Scanner scanner = cluster.table().scan(Scan.all());

          scanner.iterator().next();
          assertThat(scanner.position()).contains(copyFromUtf8("b"));
          scanner.firstPageAsync().cancel(false);
          assertThat(scanner.position()).contains(copyFromUtf8("b"));
        });
  }

  @Test
  void twoFirstScansOfOnePinnedHandleKeepToTheSameFamilies() {
    Simulation.run(
        1,
        simulation -> {
          var cluster = new ScriptedCluster(simulation);
          var answers = new AtomicInteger();
          var dropped = Refusal.newBuilder().setReason(Refusal.Reason.FAMILY_DROPPED);
          // The family is dropped and made again after the first answer.
          serverOfCells(cluster).onScan =
              request -> {
                long families = (answers.getAndIncrement() == 0 ? 1L : 2L) << Integer.SIZE;
                return request.getFamilySet() == 0 || request.getFamilySet() == families
                    ? page(request).toBuilder().setFamilySet(families).build()
                    : ScanReply.newBuilder().setRefusal(dropped).build();
              };
          Table pinned = cluster.table().pinned();

          var served =
              Stream.generate(
                      () ->
                          pinned
                              .scan(Scan.all())
                              .firstPageAsync()
                              .handle((rows, _) -> rows != null))
                  .limit(2)
                  .toList();

          assertThat(served).map(CompletableFuture::join).containsExactlyInAnyOrder(true, false);
        });
  }

  @Test
  void aScanGoesOnWhereItWasWhenItsServerIsLost() {
    Simulation.run(
        1,
        simulation -> {
          var cluster = new ScriptedCluster(simulation);
          Server owner = serverOfCells(cluster);
          var seen = new ArrayList<String>();
          for (Row row : cluster.table().scan(Scan.all().inPieces())) {
            seen.addAll(namesOf(row));
            owner.node.pause();
            owner = serverOfCells(cluster);
          }
          assertThat(seen).isEqualTo(CELLS);
        });
  }

  @Test
  void aBacklogOfScansWaitsInTheClient() {
    Simulation.run(
        1,
        simulation -> {
          var cluster = new ScriptedCluster(simulation);
          Server server = serverOfCells(cluster);
          var arrivals = new ArrayList<Duration>();
          server.onScan =
              request -> {
                arrivals.add(simulation.elapsed());
                return page(request);
              };
          server.node.pause();
          Table table = cluster.table();
          var pages =
              Stream.generate(() -> table.scan(Scan.all()).firstPageAsync()).limit(500).toList();
          simulation.driver().sleep(Duration.ofSeconds(1));
          server.node.resume();
          pages.forEach(CompletableFuture::join);

          assertThat(arrivals).hasSize(500).filteredOn(arrivals.getFirst()::equals).hasSize(64);
        });
  }

  @Test
  void aThousandRangesGoInFourRequestsInEitherDirection() {
    List<RowRange> ranges =
        IntStream.range(1_000, 2_000).mapToObj(i -> RowRange.prefix(i + "/")).toList();
    Scan scan = Scan.all().where(Keys.ALL.in(ranges));
    Simulation.run(
        1,
        simulation -> {
          var cluster = new ScriptedCluster(simulation);
          var sent = new ArrayList<ScanRequest>();
          serverOfCells(cluster).onScan =
              request -> {
                sent.add(request);
                return ScanReply.getDefaultInstance();
              };
          Table table = cluster.table();

          for (Scan either : List.of(scan, scan.inReverse())) {
            sent.clear();
            assertThat(table.scan(either).stream().count()).isZero();
            assertThat(sent)
                .hasSize(4)
                .flatMap(it -> it.getKeys().getRangesList())
                .map(it -> new RowRange(it.getStart(), it.getEnd()))
                .containsExactlyInAnyOrderElementsOf(ranges);
          }
        });
  }

  @Test
  void oneFullPageIsFetchedAheadAndItsTimeoutDoesNotRunWhileNobodyWaits() {
    Simulation.run(
        1,
        simulation -> {
          var cluster = new ScriptedCluster(simulation);
          var asked = new ArrayList<Integer>();
          Server server = serverOfCells(cluster);
          server.onScan =
              request -> {
                ByteString key = request.getRange().getStart().concat(copyFromUtf8("a"));
                asked.add(key.size());
                var reply = ScanReply.newBuilder().setResumeAt(key.concat(copyFromUtf8("a")));
                reply
                    .addRowsBuilder()
                    .setKey(key)
                    .addCellsBuilder()
                    .setValue(ByteString.copyFrom(new byte[100_000]));
                return reply.build();
              };
          var rows = cluster.table().scan(Scan.all()).iterator();

          assertThat(rows.next().key().size()).isOne();
          simulation.driver().sleep(Duration.ofSeconds(1));
          assertThat(asked).containsExactly(1, 3);

          server.node.pause();
          assertThat(rows.next().key().size()).isEqualTo(3);
          simulation.driver().sleep(Duration.ofMinutes(3));
          server.node.resume();
          assertThat(rows.next().key().size()).isEqualTo(5);
        });
  }

  @Test
  void aScanOfNoRangesHasNoRows() {
    withTable(table -> assertThat(read(table, Scan.all().where(Keys.ALL.in(List.of())))).isEmpty());
  }

  @Test
  void aRowInPiecesCountsOnceTowardsTheLimit() {
    withTable(table -> assertThat(read(table, Scan.all().limit(4))).isEqualTo(CELLS.subList(0, 8)));
  }

  @Test
  void aLimitOnColumnsSpansThePieces() {
    Scan scan = Scan.range(copyFromUtf8("c"), copyFromUtf8("e"));
    withTable(
        table -> {
          assertThat(read(table, scan.select(Cells.NEWEST.firstColumns(3))))
              .containsExactly("c1", "c2", "c3", "d1");
          assertThat(read(table, scan.select(Cells.NEWEST.firstColumns(2))))
              .containsExactly("c1", "c2", "d1");
        });
  }

  @Test
  void aColumnThatIsCutCountsOnceTowardsTheLimitOnColumns() {
    Simulation.run(
        1,
        simulation -> {
          var cluster = new ScriptedCluster(simulation);
          var limits = new ArrayList<Integer>();
          serverOfCells(cluster).onScan =
              request -> {
                limits.add(request.getSelection().getMaxColumns());
                var reply = ScanReply.newBuilder();
                reply.addRowsBuilder().setKey(copyFromUtf8("c")).addCellsBuilder().setFamily("f");
                if (request.getAcceptsCutColumns() && limits.size() < 3) {
                  reply.getCutBuilder().setTimestampMicros(0);
                }
                return reply.build();
              };

          Row row =
              cluster
                  .table()
                  .scan(Scan.prefix("c").select(Cells.NEWEST.firstColumns(1)))
                  .iterator()
                  .next();

          assertThat(row.cells()).hasSize(3);
          assertThat(limits).containsExactly(1, 1, 1);
        });
  }

  @Test
  void aRowThatIsCutComesWholeUnlessPiecesWereAskedFor() {
    withTable(
        table ->
            assertThat(table.scan(Scan.prefix("c")).stream().map(ScannerTest::namesOf))
                .containsExactly(read(table, Scan.prefix("c"))));
  }

  @Test
  void aCutRowThatChangesIsBegunAgainButNotForEver() {
    Simulation.run(
        1,
        simulation -> {
          var cluster = new ScriptedCluster(simulation);
          var changes = new AtomicInteger(3);
          serverOfCells(cluster).onScan =
              request ->
                  request.hasAfter() && changes.getAndDecrement() > 0
                      ? ScanReply.newBuilder().setRowChanged(true).build()
                      : page(request);
          Table table = cluster.table();
          assertThat(table.scan(Scan.prefix("c")).stream().map(ScannerTest::namesOf))
              .containsExactly(CELLS.stream().filter(cell -> cell.startsWith("c")).toList());

          changes.set(Integer.MAX_VALUE);
          assertThatThrownBy(() -> table.scan(Scan.all()).stream().toList())
              .hasMessageContaining("row 'c' is large, and kept changing");
        });
  }

  @Test
  void aGetOfARowInPiecesHasOneTimeoutWhichItsServerIsTold() {
    Simulation.run(
        1,
        simulation -> {
          var cluster = new ScriptedCluster(simulation);
          Server server = serverOfCells(cluster);
          var deadlines = new ArrayList<Duration>();
          answerEvery(Duration.ofSeconds(40), server, simulation, deadlines);
          var cut = Got.newBuilder();
          cut.getRowBuilder().setKey(copyFromUtf8("c")).setMore(true);
          server.onGet = _ -> cut.build();

          assertThatThrownBy(() -> withSeventySeconds(cluster).get("c"))
              .hasMessageContaining("no answer");

          assertThat(simulation.elapsed().toSeconds()).isEqualTo(70);
          assertThat(deadlines).allMatch(deadline -> deadline.toSeconds() <= 70);
        });
  }

  @Test
  void soHasARowThatIsBegunAgain() {
    Simulation.run(
        1,
        simulation -> {
          var cluster = new ScriptedCluster(simulation);
          Server server = serverOfCells(cluster);
          server.onScan =
              request ->
                  request.hasAfter()
                      ? ScanReply.newBuilder().setRowChanged(true).build()
                      : page(request);
          answerEvery(Duration.ofSeconds(30), server, simulation, new ArrayList<>());

          assertThatThrownBy(
                  () -> withSeventySeconds(cluster).scan(Scan.prefix("c")).stream().toList())
              .hasMessageContaining("no answer");

          assertThat(simulation.elapsed().toSeconds()).isEqualTo(70);
        });
  }

  @Test
  void aScanThatIsContinuedAfterItsTimeoutKeepsThePiecesThatItHad() {
    Simulation.run(
        1,
        simulation -> {
          var cluster = new ScriptedCluster(simulation);
          answerEvery(
              Duration.ofSeconds(30), serverOfCells(cluster), simulation, new ArrayList<>());
          Scanner scanner = withSeventySeconds(cluster).scan(Scan.prefix("c"));

          assertThatThrownBy(() -> scanner.iterator().next()).hasMessageContaining("no answer");

          assertThat(namesOf(scanner.iterator().next())).isEqualTo(CELLS.subList(2, 7));
        });
  }

  @Test
  void aStretchWithNoRowsMayTakeLongerThanTheTimeout() {
    Simulation.run(
        1,
        simulation -> {
          var cluster = new ScriptedCluster(simulation);
          Server server = serverOfCells(cluster);
          server.onScan =
              request -> {
                ByteString from = request.getRange().getStart();
                return from.size() < 4
                    ? ScanReply.newBuilder().setResumeAt(from.concat(copyFromUtf8("0"))).build()
                    : page(request);
              };
          answerEvery(Duration.ofSeconds(30), server, simulation, new ArrayList<>());

          assertThat(namesOf(cluster.table().scan(Scan.all()).iterator().next()))
              .containsExactly("a1");
        });
  }

  /** Has the server refuse scans between its answers, and notes the deadline of each. */
  private static void answerEvery(
      Duration gap, Server server, Simulation simulation, List<Duration> deadlines) {
    Function<ScanRequest, ScanReply> answer = server.onScan;
    var answers = new AtomicInteger();
    var busy = Refusal.newBuilder().setReason(Refusal.Reason.OVERLOADED);
    server.onScan =
        request -> {
          deadlines.add(simulation.elapsed().plusMillis(request.getTimeoutMillis()));
          if (simulation.elapsed().dividedBy(gap) <= answers.get()) {
            return ScanReply.newBuilder().setRefusal(busy).build();
          }
          answers.incrementAndGet();
          return answer.apply(request);
        };
  }

  @Test
  void aPrefixEndsAtTheFirstKeyThatDoesNotBeginWithIt() {
    assertThat(Scan.prefix("ab").end()).isEqualTo(copyFromUtf8("ac"));
    assertThat(Scan.prefix(ByteString.fromHex("61ff")).end()).isEqualTo(copyFromUtf8("b"));
    assertThat(Scan.prefix(ByteString.fromHex("ffff")).end()).isEmpty();
  }

  @Test
  void aPageThatCannotBeDecodedDoesNotEndTheScan() {
    Simulation.run(
        1,
        simulation -> {
          var cluster = new ScriptedCluster(simulation);
          serverOfCells(cluster).onScan = _ -> ScanReply.newBuilder().setPackedCount(3).build();
          var rows = cluster.table().scan(Scan.all()).iterator();

          assertThatThrownBy(rows::hasNext).hasMessageContaining("cannot be read");
          assertThatThrownBy(rows::hasNext).hasMessageContaining("cannot be read");
        });
  }

  @Test
  void aScansStreamHasItsOrder() {
    withTable(
        table ->
            assertThat(
                    table.scan(Scan.all()).stream()
                        .spliterator()
                        .hasCharacteristics(Spliterator.ORDERED))
                .isTrue());
  }

  @Test
  void aScanInPiecesNeverBeginsARowAgain() {
    Simulation.run(
        1,
        simulation -> {
          var cluster = new ScriptedCluster(simulation);
          var closing = new AtomicInteger(20);
          serverOfCells(cluster).onScan =
              request ->
                  request.hasAfter() && closing.getAndDecrement() > 0
                      ? ScanReply.newBuilder().setRowChanged(true).build()
                      : page(request);

          assertThat(read(cluster.table(), Scan.all())).isEqualTo(CELLS);
        });
  }

  @Test
  void theFirstPageBeginsWithWhatAnIteratorHasFetchedAndNotReturned() {
    withTable(
        table -> {
          Scanner scanner = table.scan(Scan.all());
          assertThat(scanner.iterator()).hasNext();

          assertThat(namesOf(scanner.firstPage().rows().getFirst())).containsExactly("a1");
        });
  }

  static void withTable(Consumer<Table> check) {
    Simulation.run(
        1,
        simulation -> {
          var cluster = new ScriptedCluster(simulation);
          serverOfCells(cluster);
          check.accept(cluster.table());
        });
  }

  private static List<String> read(Table table, Scan scan) {
    return table.scan(scan.inPieces()).stream().flatMap(row -> namesOf(row).stream()).toList();
  }

  static List<String> namesOf(Row row) {
    return row.cells().stream().map(it -> row.key().concat(it.qualifier()).toStringUtf8()).toList();
  }

  static Server serverOfCells(ScriptedCluster cluster) {
    Server server = cluster.addServer();
    server.onScan = ScannerTest::page;
    cluster.assign(1, "", "", server);
    return server;
  }

  static ScanReply page(ScanRequest request) {
    String start = request.getRange().getStart().toStringUtf8();
    String end = request.getRange().getEnd().toStringUtf8();
    String after = start + request.getAfter().getQualifier().toStringUtf8();
    List<String> left =
        CELLS.stream()
            .filter(cell -> cell.substring(0, 1).compareTo(start) >= 0 && cell.compareTo(after) > 0)
            .filter(cell -> end.isEmpty() || cell.substring(0, 1).compareTo(end) < 0)
            .toList();
    var reply = ScanReply.newBuilder();
    if (left.isEmpty()) {
      return reply.build();
    }
    String key = left.getFirst().substring(0, 1);
    int maxColumns = request.getSelection().getMaxColumns();
    List<String> wanted =
        left.stream()
            .filter(it -> it.startsWith(key))
            .limit(maxColumns > 0 ? maxColumns : 9)
            .toList();
    var row = reply.addRowsBuilder().setKey(copyFromUtf8(key)).setMore(wanted.size() > 2);
    for (String cell : wanted.subList(0, Math.min(2, wanted.size()))) {
      row.addCellsBuilder().setFamily("f").setQualifier(copyFromUtf8(cell.substring(1)));
    }
    if (row.getMore()) {
      reply.getCutBuilder().setQualifier(row.getCells(1).getQualifier());
    }
    return reply.setResumeAt(copyFromUtf8(row.getMore() ? key : key + "\0")).build();
  }

  private static Table withSeventySeconds(ScriptedCluster cluster) {
    return cluster.connect(ClientOptions.DEFAULT.withTimeout(Duration.ofSeconds(70))).table("t");
  }
}
