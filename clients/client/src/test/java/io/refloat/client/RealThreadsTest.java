package io.refloat.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.protocol.data.Change;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A simulation never switches threads between two plain statements, so it sees no such race. */
@Timeout(120)
class RealThreadsTest {
  private static final int WRITERS = 8;
  private static final int BATCHES = 100;
  private static final int BATCH = 10;

  private final RestlessCluster cluster = new RestlessCluster();
  private final RefloatClient client = cluster.connect(ClientOptions.DEFAULT);

  @AfterEach
  void stop() {
    client.close();
    cluster.stop();
  }

  @Test
  void everyWriteIsAppliedOnceWhileShardsChangeAllTheTime() {
    awaitAndCheck(startWriters());
  }

  @Test
  void soItIsWhileOtherThreadsOverflowTheirStacksInTheClient() throws InterruptedException {
    // So that no class is first used without a stack, which the JVM would never forgive.
    client.table("t").write(RowChange.of("0").put("other", "q", "v"));
    CompletableFuture<?> writers = startWriters();

    for (int i = 0; i < 30; i++) {
      Thread.ofPlatform().stackSize(256 << 10).start(() -> writeFromTheBrink(new int[1])).join();
    }

    awaitAndCheck(writers);
  }

  /** Writes on the way back from an overflow, so that each try has one more frame to spare. */
  @SuppressWarnings("InfiniteRecursion")
  private void writeFromTheBrink(int[] successes) {
    try {
      writeFromTheBrink(successes);
    } catch (StackOverflowError e) {
      // This is the deepest frame.
    }
    try {
      if (successes[0] == 0) {
        var _ = client.table("t").writeAsync(RowChange.of("5").put("other", "q", "v"));
        successes[0]++;
      }
    } catch (StackOverflowError e) {
      // The frame above tries again.
    }
  }

  private CompletableFuture<?> startWriters() {
    return CompletableFuture.allOf(
        IntStream.range(0, WRITERS)
            .mapToObj(it -> CompletableFuture.runAsync(() -> write(it), Thread.ofPlatform()::start))
            .toArray(CompletableFuture<?>[]::new));
  }

  private void write(int writer) {
    Table table = client.table("t");
    for (int batch = 0; batch < BATCHES; batch++) {
      String name = writer + "/" + batch + "/";
      List<RowChange> changes =
          IntStream.range(0, BATCH)
              .mapToObj(i -> RowChange.of(String.valueOf(i % 9)).put("f", name + i, "v"))
              .toList();
      if (writer % 2 == 0) {
        table.writeAll(changes);
      } else {
        changes.stream().map(table::writeAsync).toList().forEach(CompletableFuture::join);
      }
    }
  }

  private void awaitAndCheck(CompletableFuture<?> writers) {
    writers.join();
    List<String> written =
        cluster.applied().stream()
            .map((Change it) -> it.getMutations(0).getPut())
            .filter(it -> it.getFamily().equals("f"))
            .map(it -> it.getQualifier().toStringUtf8())
            .toList();
    assertThat(written).hasSize(WRITERS * BATCHES * BATCH).doesNotHaveDuplicates();
  }
}
