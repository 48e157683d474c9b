package io.refloat.shard;

import static io.refloat.shard.fixture.Words.bytes;
import static io.refloat.shard.fixture.Words.put;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.environment.ClusterInstant;
import io.refloat.shard.budget.MemoryBudget;
import io.refloat.shard.budget.MemoryBudget.Use;
import io.refloat.shard.cells.Sequence;
import io.refloat.shard.edit.EditBuilder;
import io.refloat.shard.fixture.Background;
import io.refloat.shard.fixture.DeadEpoch;
import io.refloat.shard.fixture.HostedShard;
import io.refloat.shard.fixture.ShardRecord;
import io.refloat.shard.fixture.TestCluster;
import io.refloat.shard.fixture.Words;
import io.refloat.shard.model.Change;
import io.refloat.shard.model.ChangeId;
import io.refloat.shard.model.Epoch;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.Mutation;
import io.refloat.shard.model.ReplaySource;
import io.refloat.shard.model.ResultCell;
import io.refloat.shard.model.Schema;
import io.refloat.storage.StoragePath;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Opening a shard takes the memory that it was given, whatever the dead owner left. */
class ReplayMemoryTest {
  private static final int REPLAY_BYTES = 16 << 20;

  /** Each is a log of 16 MB or more, which comes in two buffers. */
  enum Shape {
    ONE_ROW_OF_TINY_CELLS(10_000, 256),
    A_NEW_CLIENT_FOR_EACH_EDIT(400_000, 1);

    final int edits;
    final int columns;

    Shape(int edits, int columns) {
      this.edits = edits;
      this.columns = columns;
    }
  }

  /** Only a heap that really ends shows what the code forgets to count. */
  @ParameterizedTest
  @EnumSource
  void aReplayFitsInAHeapOfFiveTimesItsMemory(Shape shape)
      throws IOException, InterruptedException {
    Process heir =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx" + 5 * REPLAY_BYTES,
                "-XX:+UseSerialGC",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                SmallHeir.class.getName(),
                shape.name())
            .redirectErrorStream(true)
            .start();
    String output = Words.text(heir.getInputStream().readAllBytes());
    assertThat(heir.waitFor()).as(output).isZero();
    assertThat(output).contains(shape.columns + " cells at " + shape.edits);
  }

  @Test
  void aLargeDedupTableWaitsForItsMemoryWhileAQuietShardOpens() throws Exception {
    var cluster = new TestCluster();
    HostedShard busy = cluster.openEmpty();
    for (int client = 1; client <= 10_000; client++) {
      var id = new ChangeId(client * 0x9E3779B97F4A7C15L, 1, 1, 1);
      busy.write(new Change(id, bytes("r"), null, List.of(put("g:a", "v"))));
    }
    HostedShard quiet = cluster.openEmpty();
    quiet.write("r", put("g:a", "v"));
    ShardRecord large = busy.close();
    ShardContext context = cluster.context();
    MemoryBudget budget = context.budget();

    MemoryBudget.Reservation others = budget.reserve(Use.RECOVERY, budget.capacity());
    var opening = new Background<>(() -> open(cluster, context, large, List.of()));
    opening.awaitBlocked();
    open(cluster, context, quiet.close(), List.of());
    others.close();

    assertThat(opening.result().usage().retryMemoryBytes()).isGreaterThan(1 << 20);
    assertThat(budget.used(Use.RECOVERY)).isZero();
  }

  private static Shard open(
      TestCluster cluster, ShardContext context, ShardRecord record, List<ReplaySource> inherited) {
    var opening =
        new OpenSpec(new Epoch(99), KeyRange.ALL, record.files(), inherited, REPLAY_BYTES);
    return Shard.open(context, opening, new IdleHost(cluster), () -> false);
  }

  /** Makes the log as it replays it, so that the heap holds little else. */
  static final class SmallHeir {
    private SmallHeir() {}

    public static void main(String[] arguments) {
      Shape shape = Shape.valueOf(arguments[0]);
      var cluster = new TestCluster(new ShardSettings(16 << 10, 2 << 20, 200_000));
      var inheritance =
          new ReplaySource(new Epoch(1), KeyRange.ALL, 0, List.of(), log(cluster, shape), 0);
      var empty = new ShardRecord(KeyRange.ALL, List.of(), List.of());
      Shard shard = open(cluster, cluster.context(), empty, List.of(inheritance));
      var cells = shard.get(bytes("hot"), Words.EVERYTHING, Integer.MAX_VALUE).cells();
      long oldest = cells.stream().mapToLong(ResultCell::timestampMicros).min().orElseThrow();
      System.out.println(cells.size() + " cells at " + oldest);
    }

    private static Iterator<ByteBuffer> log(TestCluster cluster, Shape shape) {
      List<Mutation> puts =
          IntStream.range(0, shape.columns).mapToObj(column -> put("g:" + column, "")).toList();
      return IntStream.of(0, 1)
          .mapToObj(
              half -> {
                var edits = new ArrayList<byte[]>();
                for (int i = 1; i <= shape.edits / 2; i++) {
                  long counter = i + half * (shape.edits / 2L);
                  var id = new ChangeId(counter, 1, counter, 0);
                  var change = new Change(id, bytes("hot"), null, puts);
                  edits.add(
                      new EditBuilder(
                              change, cluster.schema(), List.of(), ClusterInstant.at(0), counter)
                          .encode(new Sequence(1, counter)));
                }
                return DeadEpoch.join(edits);
              })
          .iterator();
    }
  }

  record IdleHost(TestCluster cluster) implements ShardHost {
    @Override
    public Schema schema() {
      return cluster.schema();
    }

    @Override
    public ClusterInstant now() {
      return ClusterInstant.at(0);
    }

    @Override
    public ClusterInstant agreed() {
      return ClusterInstant.at(0);
    }

    @Override
    public StoragePath newFilePath() {
      return new StoragePath("spilled/" + cluster.nextId());
    }

    @Override
    public void log(Edit edit) {
      throw new UnsupportedOperationException("nothing is written");
    }

    @Override
    public void filesChanged(FileChange change) {
      throw new UnsupportedOperationException("nothing is flushed");
    }
  }
}
