package io.refloat.fileservice.client;

import static io.refloat.fileservice.LocalFileService.PATIENCE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.refloat.fileservice.LocalFileService;
import io.refloat.fileservice.LocalNode;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.files.Segment;
import io.refloat.storage.LogReader;
import io.refloat.storage.LogWriter;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StorageException;
import io.refloat.storage.StoragePath;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/**
 * What the tests of a failing file service share. Entry {@code n} of any log is always the same.
 */
abstract class FaultScenario {
  static final StoragePath PATH = new StoragePath("it");

  /** For calls that are meant to fail. */
  static final Duration LITTLE_PATIENCE = Duration.ofMillis(500);

  private final List<LocalFileService> services = new ArrayList<>();
  @TempDir private Path folder;

  LocalFileService start(int racks, int nodesPerRack) {
    services.add(new LocalFileService(folder, racks, nodesPerRack));
    return services.getLast();
  }

  @AfterEach
  void stop() {
    services.forEach(LocalFileService::close);
  }

  static byte[] entry(int number) {
    return "entry %06d".formatted(number).getBytes(UTF_8);
  }

  /** Appends entries, and waits until they are acknowledged. */
  static void append(LogWriter writer, int first, int end) {
    List<CompletableFuture<Long>> appends =
        IntStream.range(first, end).mapToObj(n -> writer.append(entry(n))).toList();
    assertThat(appends.getLast().orTimeout(PATIENCE.toSeconds(), TimeUnit.SECONDS).join())
        .isEqualTo(end - 1);
  }

  static void assertYields(LogReader reader, int first, int end) {
    for (int number = first; number < end; ) {
      var found = (LogReader.Entries) reader.next(PATIENCE);
      assertThat(found.first()).isEqualTo(number);
      for (byte[] entry : found.entries()) {
        assertThat(entry).isEqualTo(entry(number++));
      }
      assertThat(number).isLessThanOrEqualTo(end);
    }
  }

  static void assertFencesAt(SharedStorage storage, int end) {
    assertThat(storage.fenceLog(PATH).end()).isEqualTo(end);
    try (LogReader reader = storage.readLog(PATH, 0)) {
      assertYields(reader, 0, end);
      assertThat(reader.next(PATIENCE)).isEqualTo(new LogReader.End());
    }
  }

  static void assertFails(StorageException.Reason reason, ThrowingCallable call) {
    Throwable thrown = catchThrowable(call);
    assertThat(thrown instanceof CompletionException ? thrown.getCause() : thrown)
        .isInstanceOfSatisfying(
            StorageException.class,
            failure -> assertThat(failure.reason()).as(failure.toString()).isEqualTo(reason));
  }

  /** The open segment that the log's writer is appending to: the one with bytes in it. */
  static Segment current(LocalFileService service) throws IOException {
    for (Segment segment : service.lookUp(PATH).getLog().getSegmentsList()) {
      for (LocalNode node : service.holders(segment)) {
        if (!segment.hasSealed() && node.sizeOf(idOf(segment)) > 0) {
          return segment;
        }
      }
    }
    throw new AssertionError("no open segment has been written to");
  }

  static SegmentId idOf(Segment segment) {
    return SegmentId.of(segment.getId());
  }
}
