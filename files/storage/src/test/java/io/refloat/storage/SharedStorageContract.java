package io.refloat.storage;

import static io.refloat.storage.StorageException.Reason.ALREADY_EXISTS;
import static io.refloat.storage.StorageException.Reason.FENCED;
import static io.refloat.storage.StorageException.Reason.NOT_FOUND;
import static io.refloat.storage.StorageException.Reason.TRIMMED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What every {@link SharedStorage} must do. Each test uses names of its own. */
public abstract class SharedStorageContract {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private final String folder = "contract/" + UUID.randomUUID() + "/";
  private final StoragePath path = named("it");
  private final List<SharedStorage> clients = new CopyOnWriteArrayList<>();
  private SharedStorage storage;
  private SharedStorage other;

  /** A new client of the one storage under test. */
  protected abstract SharedStorage connect();

  @BeforeEach
  void connectTwoClients() {
    storage = client();
    other = client();
  }

  @AfterEach
  void closeClients() {
    clients.forEach(SharedStorage::close);
  }

  @Test
  void everyClientKnowsTheSameClusterId() {
    assertThat(storage.clusterId()).isNotZero().isEqualTo(other.clusterId());
  }

  @Test
  void aLogThatMustExistIsNeverTakenForAnEmptyOne() {
    storage.fenceLog(named("it2"));
    assertThatThrownBy(() -> storage.fenceExistingLog(path))
        .isInstanceOfSatisfying(
            StorageException.class,
            failure -> assertThat(failure.reason()).isEqualTo(StorageException.Reason.NOT_FOUND));

    other.createLog(path).append(new byte[1]).join();
    assertThat(storage.fenceExistingLog(path).end()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 4_095, 65_536, 65_537, 9_000_001})
  void anyRangeOfAFileReadsBackAsWritten(int length) {
    var random = new Random(length);
    var bytes = new byte[length];
    random.nextBytes(bytes);
    try (FileWriter writer = storage.createFile(path)) {
      for (int at = 0; at < length; ) {
        int count = Math.min(1 + random.nextInt(300_000), length - at);
        byte[] reused = bytes.clone();
        writer.write(ByteBuffer.wrap(reused, at, count));
        reused[at]++;
        at += count;
      }
      writer.commit();
    }
    FileReader reader = other.openFile(path);
    assertThat(reader.length()).isEqualTo(length);
    assertThat(reader.read(0, length)).isEqualTo(ByteBuffer.wrap(bytes));
    for (int i = 0; i < 30; i++) {
      int from = random.nextInt(length + 1);
      int count = random.nextInt(Math.min(length - from, 200_000) + 1);
      assertThat(reader.read(from, count)).isEqualTo(ByteBuffer.wrap(bytes, from, count));
    }
    assertThatThrownBy(() -> reader.read(length, 1)).isInstanceOf(IndexOutOfBoundsException.class);
    assertThatThrownBy(() -> reader.read(-1, 1)).isInstanceOf(IndexOutOfBoundsException.class);
  }

  @Test
  void aFileThatWasNotCommittedIsNeverSeen() {
    try (FileWriter writer = storage.createFile(path)) {
      writer.write(ByteBuffer.allocate(3_000_000));
      assertFails(NOT_FOUND, () -> other.openFile(path));
    }
    assertThat(other.list(folder, "", 10)).isEmpty();
    put(path, "second try");
  }

  @Test
  void aNameCanBeTakenOnce() {
    put(path, "first");
    assertFails(ALREADY_EXISTS, () -> put(path, "later"));
    assertFails(ALREADY_EXISTS, () -> other.createLog(path));
    assertThat(other.openFile(path).read(0, 5)).isEqualTo(UTF_8.encode("first"));
    storage.createLog(named("log")).close();
    assertFails(ALREADY_EXISTS, () -> other.createLog(named("log")));
  }

  @Test
  void aDeletedFileIsGoneAndItsNameIsFree() {
    put(path, "first");
    assertThat(other.openFile(path).length()).isEqualTo(5);
    storage.delete(path);
    storage.delete(path);
    assertFails(NOT_FOUND, () -> other.openFile(path));
    put(path, "second");
    assertThat(other.openFile(path).read(0, 6)).isEqualTo(UTF_8.encode("second"));
  }

  @Test
  void manyNamesAreDeletedAtOnceWhetherFilesLogsOrFree() {
    List.of("a", "b", "kept").forEach(name -> put(named(name), name));
    storage.createLog(named("log")).close();
    storage.deleteAll(List.of(named("a"), named("free"), named("log"), named("b"), named("a")));
    assertThat(other.list(folder, "", 9)).containsExactly(named("kept"));
  }

  @Test
  void aLocatorOpensItsFileOnAnyClient() {
    Locator committed = Locator.fromBytes(put(path, "first").toBytes());
    for (Locator locator : List.of(committed, storage.openFile(path).locator(), Locator.NONE)) {
      assertThat(textOf(other.openFile(path, locator))).isEqualTo("first");
    }
    assertThat(textOf(other.openFile(named("empty"), put(named("empty"), "")))).isEmpty();
  }

  @Test
  void aLocatorThatIsDamagedOrForAnotherNameIsIgnored() {
    byte[] sound = put(path, "mine").toBytes();
    Locator foreign = put(named("other"), "theirs");
    assertThat(textOf(other.openFile(path, foreign))).isEqualTo("mine");
    assertFails(NOT_FOUND, () -> other.openFile(named("absent"), foreign));
    for (int at = 0; at < sound.length; at++) {
      byte[] flipped = sound.clone();
      flipped[at] ^= 4;
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(sound, at))) {
        assertThat(textOf(other.openFile(path, Locator.fromBytes(damaged)))).isEqualTo("mine");
      }
    }
  }

  @Test
  void aLocatorNeverLeadsToALaterFileOfItsName() {
    Locator old = put(path, "first");
    storage.delete(path);
    put(path, "later");
    assertYieldsUntilGone("first", () -> textOf(other.openFile(path, old)));
  }

  @Test
  void aSpanNeverLeadsToALaterLogOfItsName() {
    FencedLog.Span old = fencedLogOf(0, 1).spans().getFirst();
    storage.delete(path);
    fencedLogOf(7, 8);
    assertYieldsUntilGone(entries(0, 1), () -> read(old));
  }

  @Test
  void anyPartOfASpanReadsBackWithOrWithoutItsLocator() {
    var random = new Random(4);
    for (FencedLog.Span span : fencedLogOf(0, 1_500).spans()) {
      assertThat(read(span)).isEqualTo(entries(span.first(), span.end()));
      for (int i = 0; i < 10; i++) {
        long from = random.nextLong(span.first(), span.end());
        long to = random.nextLong(from, span.end()) + 1;
        assertThat(read(span.part(from, to))).isEqualTo(entries(from, to));
        assertThat(read(new FencedLog.Span(from, to, 0))).isEqualTo(entries(from, to));
      }
    }
  }

  @Test
  void aListingComesInOrderAndInPages() {
    List.of("b/2", "a", "b/1", "c", "b/10").forEach(name -> put(named(name), name));
    storage.createLog(named("b/3")).close();
    assertThat(other.list(folder + "b/", "", 2)).containsExactly(named("b/1"), named("b/10"));
    assertThat(other.list(folder + "b/", folder + "b/10", 9))
        .containsExactly(named("b/2"), named("b/3"));
    assertThat(other.list(folder + "d", "", 9)).isEmpty();
  }

  @Test
  void appendsAreNumberedAndAcknowledgedInOrder() {
    var acknowledged = new CopyOnWriteArrayList<Long>();
    try (LogWriter writer = storage.createLog(path)) {
      var appends = new ArrayList<CompletableFuture<Long>>();
      for (long i = 0; i < 2_000; i++) {
        appends.add(writer.append(entry(i)));
      }
      appends.getLast().join();
      appends.forEach(append -> acknowledged.add(append.getNow(-1L)));
    }
    assertThat(acknowledged).isEqualTo(LongStream.range(0, 2_000).boxed().toList());
    assertThat(other.fenceLog(path).end()).isEqualTo(2_000);
    assertHolds(other, 0, 2_000);
    assertHolds(other, 1_234, 2_000);
    assertHolds(other, 2_000, 2_000);
  }

  @Test
  void emptyAndLargestEntriesSurvive() {
    var largest = new byte[LogWriter.MAX_ENTRY_BYTES];
    new Random(1).nextBytes(largest);
    try (LogWriter writer = storage.createLog(path)) {
      writer.append(new byte[0]);
      writer.append(largest);
      assertThatThrownBy(() -> writer.append(new byte[largest.length + 1]))
          .isInstanceOf(IllegalArgumentException.class);
      assertThat(writer.append(new byte[0]).join()).isEqualTo(2);
    }
    other.fenceLog(path);
    assertThat(readToEnd(other, 0))
        .containsExactly(ByteBuffer.allocate(0), ByteBuffer.wrap(largest), ByteBuffer.allocate(0));
  }

  @Test
  void aFollowerSeesEachEntryWithoutWaitingForTheNext() {
    try (LogWriter writer = storage.createLog(path);
        LogReader follower = other.readLog(path, 0)) {
      for (long i = 0; i < 5; i++) {
        assertThat(follower.next(Duration.ofMillis(10))).isInstanceOf(LogReader.Idle.class);
        writer.append(entry(i)).join();
        var next = (LogReader.Entries) nextNews(follower);
        assertThat(next.first()).isEqualTo(i);
        assertThat(next.entries()).containsExactly(entry(i));
      }
      storage.fenceLog(path);
      assertThat(nextNews(follower)).isInstanceOf(LogReader.End.class);
    }
  }

  @Test
  void aFencedWriterIsNeverConfirmed() {
    try (LogWriter writer = storage.createLog(path)) {
      writer.append(entry(0)).join();
      other.fenceLog(path);
      assertThat(writer.confirmUnfenced(_ -> {}).join()).isFalse();
    }
  }

  @Test
  void aFencedWriterIsNeverAcknowledgedAndCannotTrim() {
    try (LogWriter writer = storage.createLog(path)) {
      writer.append(entry(0)).join();
      FencedLog fenced = other.fenceLog(path);
      assertFails(FENCED, () -> writer.append(entry(1)).join());
      assertFails(FENCED, () -> writer.append(new byte[0]).join());
      assertFails(FENCED, () -> writer.trim(1));
      assertThat(client().fenceLog(path)).isEqualTo(fenced);
      assertHolds(other, 0, 1);
    }
  }

  @Test
  void rivalFencesAgreeAndKeepAllThatABusyWriterWasTold() throws Exception {
    var told = new AtomicLong();
    try (LogWriter writer = storage.createLog(path)) {
      Thread busy = Thread.ofVirtual().start(() -> appendUntilFailure(writer, told));
      await().atMost(PATIENCE).until(() -> told.get() > 200);
      List<FencedLog> results = race(4, () -> client().fenceLog(path));
      busy.join();
      assertThat(results).containsOnly(results.getFirst());
      assertThat(results.getFirst().end()).isGreaterThanOrEqualTo(told.get());
      assertHolds(other, 0, results.getFirst().end());
    }
  }

  @Test
  void theSpansOfAFencedLogCoverItExactly() {
    try (LogWriter writer = storage.createLog(path)) {
      LongStream.range(0, 300).forEach(_ -> writer.append(new byte[300_000]));
      writer.append(new byte[0]).join();
    }
    FencedLog fenced = other.fenceLog(path);
    long next = fenced.first();
    for (FencedLog.Span span : fenced.spans()) {
      assertThat(span.first()).isEqualTo(next).isLessThan(span.end());
      next = span.end();
    }
    assertThat(next).isEqualTo(fenced.end()).isEqualTo(301);
    assertThat(fenced.spans().stream().mapToLong(FencedLog.Span::bytes).sum())
        .isGreaterThanOrEqualTo(300 * 300_000L);
    storage.delete(path);
  }

  @Test
  void aLogFencedBeforeItsBirthCannotBeCreated() {
    assertThat(other.fenceLog(path)).isEqualTo(new FencedLog(0, 0, List.of()));
    assertFails(ALREADY_EXISTS, () -> storage.createLog(path));
    assertHolds(storage, 0, 0);
  }

  /** Hazard 17: a fence is forgotten when the fenced log is deleted. */
  @Test
  void theWriterOfADeletedLogStaysFencedWhenTheNameIsUsedAgain() {
    try (LogWriter old = storage.createLog(path)) {
      old.append(entry(9)).join();
      other.delete(path);
      try (LogWriter successor = other.createLog(path)) {
        assertFails(FENCED, () -> old.append(entry(9)).join());
        successor.append(entry(0)).join();
        assertFails(FENCED, () -> old.trim(1));
      }
    }
    other.fenceLog(path);
    assertHolds(other, 0, 1);
  }

  @Test
  void aMissingLogIsNotAnEmptyOne() {
    assertFails(NOT_FOUND, () -> readToEnd(other, 0));
    try (LogWriter writer = storage.createLog(path);
        LogReader follower = other.readLog(path, 0)) {
      assertThat(follower.next(Duration.ofMillis(10))).isInstanceOf(LogReader.Idle.class);
      writer.append(entry(0)).join();
      storage.delete(path);
      assertFails(NOT_FOUND, () -> readToEnd(other, 0));
      // The follower may still get the entry, but must not be told that the log ended without it.
      var seen = new ArrayList<LogReader.Next>();
      try {
        seen.add(nextNews(follower));
      } catch (StorageException e) {
        assertThat(e.reason()).isEqualTo(NOT_FOUND);
      }
      assertThat(seen).doesNotContain(new LogReader.End());
    }
  }

  @Test
  void trimmingKeepsEverythingFromItsMark() {
    try (LogWriter writer = storage.createLog(path)) {
      LongStream.range(0, 500).forEach(i -> writer.append(entry(i)));
      writer.append(entry(500)).join();
      writer.trim(400);
      writer.trim(100);
      assertThat(writer.append(entry(501)).join()).isEqualTo(501);
    }
    FencedLog fenced = other.fenceLog(path);
    assertThat(fenced.first()).isLessThanOrEqualTo(400);
    assertHolds(other, fenced.first(), 502);
    if (fenced.first() > 0) {
      assertFails(TRIMMED, () -> readToEnd(other, fenced.first() - 1));
    }
  }

  @Test
  void oneOfManyRivalsAdvancesAGeneration() throws Exception {
    String counter = "contract-" + UUID.randomUUID();
    for (long round = 0; round < 3; round++) {
      long expected = round;
      assertThat(storage.generation(counter)).isEqualTo(expected);
      assertThat(race(4, () -> client().advanceGeneration(counter, expected)))
          .containsOnlyOnce(true);
    }
    assertThat(other.advanceGeneration(counter, 0)).isFalse();
    assertThat(other.advanceGeneration(counter, 9)).isFalse();
    assertThat(other.generation(counter)).isEqualTo(3);
  }

  private SharedStorage client() {
    SharedStorage client = connect();
    clients.add(client);
    return client;
  }

  private StoragePath named(String name) {
    return new StoragePath(folder + name);
  }

  private Locator put(StoragePath to, String text) {
    try (FileWriter writer = storage.createFile(to)) {
      writer.write(UTF_8.encode(text));
      return writer.commit();
    }
  }

  private static String textOf(FileReader file) {
    return UTF_8.decode(file.read(0, (int) file.length())).toString();
  }

  private FencedLog fencedLogOf(long from, long end) {
    try (LogWriter writer = storage.createLog(path)) {
      LongStream.range(from, end - 1).forEach(i -> writer.append(entry(i)));
      writer.append(entry(end - 1)).join();
    }
    return storage.fenceLog(path);
  }

  private List<ByteBuffer> read(FencedLog.Span span) {
    return readToEnd(other.readSpan(path, span), span.first());
  }

  private static List<ByteBuffer> entries(long from, long end) {
    return LongStream.range(from, end).mapToObj(i -> ByteBuffer.wrap(entry(i))).toList();
  }

  private static <T> void assertYieldsUntilGone(T expected, Supplier<T> read) {
    ThrowingCallable check = () -> assertThat(read.get()).isEqualTo(expected);
    Throwable first = await().atMost(PATIENCE).until(() -> catchThrowable(check), Objects::nonNull);
    assertThat(first).hasFieldOrPropertyWithValue("reason", NOT_FOUND);
  }

  private static byte[] entry(long number) {
    return ("entry " + number).repeat(1 + (int) (number % 7)).getBytes(UTF_8);
  }

  private static void appendUntilFailure(LogWriter writer, AtomicLong told) {
    for (long i = 0; ; i++) {
      var append = writer.append(entry(i)).thenAccept(n -> told.accumulateAndGet(n + 1, Math::max));
      if (i % 16 == 15 && catchThrowable(append::join) != null) {
        return;
      }
    }
  }

  private void assertHolds(SharedStorage client, long from, long end) {
    assertThat(readToEnd(client, from)).isEqualTo(entries(from, end));
  }

  private List<ByteBuffer> readToEnd(SharedStorage client, long from) {
    return readToEnd(client.readLog(path, from), from);
  }

  private static List<ByteBuffer> readToEnd(LogReader reader, long from) {
    var entries = new ArrayList<ByteBuffer>();
    try (reader) {
      while (nextNews(reader) instanceof LogReader.Entries found) {
        assertThat(found.first()).isEqualTo(from + entries.size());
        found.entries().forEach(entry -> entries.add(ByteBuffer.wrap(entry)));
      }
    }
    return entries;
  }

  private static LogReader.Next nextNews(LogReader reader) {
    for (int second = 0; second < PATIENCE.toSeconds(); second++) {
      LogReader.Next next = reader.next(Duration.ofSeconds(1));
      if (!(next instanceof LogReader.Idle)) {
        return next;
      }
    }
    throw new AssertionError("the reader stayed idle");
  }

  private static <T> List<T> race(int rivals, Callable<T> attempt) throws InterruptedException {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      return threads.invokeAll(Collections.nCopies(rivals, attempt)).stream()
          .map(Future::resultNow)
          .toList();
    }
  }

  private static void assertFails(StorageException.Reason reason, ThrowingCallable call) {
    Throwable thrown = catchThrowable(call);
    assertThat(thrown instanceof CompletionException ? thrown.getCause() : thrown)
        .isInstanceOfSatisfying(
            StorageException.class, failure -> assertThat(failure.reason()).isEqualTo(reason));
  }
}
