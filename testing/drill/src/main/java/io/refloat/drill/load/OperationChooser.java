package io.refloat.drill.load;

import com.google.common.collect.ImmutableSortedMap;
import com.google.protobuf.ByteString;
import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.drill.history.RowKeys;
import io.refloat.drill.history.RowRange;
import io.refloat.drill.history.TableCall;
import io.refloat.drill.history.TableCall.Action;
import io.refloat.drill.history.TableCall.Look;
import io.refloat.drill.history.TableCall.Shard;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Draws bursts of operations on one table, all near one key so that they conflict. */
final class OperationChooser {
  private static final int LARGEST_BURST = 4;
  private static final int SPARE_FAMILIES = 2;

  private final String table;
  private final int usualShards;
  private final boolean mayDrop;
  private final KeySpread spread;
  private final RandomGenerator random;

  /** One operation, as it is recorded and as it is sent. */
  record Choice(Action action, OperationRequest request) {}

  OperationChooser(
      String table, int usualShards, boolean mayDrop, KeySpread spread, RandomGenerator random) {
    this.table = table;
    this.usualShards = usualShards;
    this.mayDrop = mayDrop;
    this.spread = spread;
    this.random = random;
  }

  List<Choice> burst(Look look, List<String> servers) {
    String near = RowKeys.text(spread.place(random));
    int index = (int) look.shards().stream().filter(it -> it.start().compareTo(near) <= 0).count();
    List<Shard> shards =
        look.shards().subList(Math.max(index - 2, 0), Math.min(index + 1, look.shards().size()));
    boolean tooFew = look.shards().size() <= usualShards;
    return Stream.generate(() -> shards.isEmpty() ? create() : choose(shards, tooFew, servers))
        .limit(1 + random.nextInt(LARGEST_BURST))
        .map(this::sometimesHurried)
        .toList();
  }

  /** A deadline that falls in the middle of an operation makes it roll back from there. */
  private Choice sometimesHurried(Choice choice) {
    Duration deadline = Duration.ofMillis(1 + KeySpread.rank(200, random));
    return random.nextInt(8) > 0
        ? choice
        : new Choice(choice.action(), choice.request().withDeadline(deadline));
  }

  private Choice choose(List<Shard> shards, boolean tooFewShards, List<String> servers) {
    String key = keyIn(shards.get(random.nextInt(shards.size())));
    ByteString bytes = ByteString.copyFromUtf8(key);
    int percent = random.nextInt(100);
    if (percent < (tooFewShards ? 35 : 15)) {
      return new Choice(new TableCall.Split(key), OperationRequest.splitShard(table, bytes));
    } else if (percent < 50) {
      return new Choice(new TableCall.Merge(key), OperationRequest.mergeShards(table, bytes));
    } else if (percent < (mayDrop ? 65 : 90) && !servers.isEmpty()) {
      String server = servers.get(random.nextInt(servers.size()));
      return new Choice(
          new TableCall.Move(key, server), OperationRequest.moveShard(table, bytes, server));
    } else if (percent < 90 || !mayDrop) {
      return alter();
    }
    return random.nextBoolean()
        ? new Choice(new TableCall.Drop(), OperationRequest.dropTable(table))
        : create();
  }

  /** Now and then the key of a busy row, so that a boundary falls exactly on one. */
  private String keyIn(Shard shard) {
    RowRange rows =
        RowRange.ofKeys(
            shard.start().getBytes(StandardCharsets.UTF_8),
            shard.end().getBytes(StandardCharsets.UTF_8));
    long busy = spread.row(RowKind.COUNTER, random.nextInt(8));
    long row = rows.contains(busy) ? busy : KeySpread.within(rows, random);
    return row == rows.first() ? shard.start() : RowKeys.text(row);
  }

  private Choice alter() {
    String name = "spare" + random.nextInt(SPARE_FAMILIES);
    if (random.nextInt(3) == 0) {
      return new Choice(
          new TableCall.DropFamily(name),
          OperationRequest.alterTable(table, List.of(), List.of(name)));
    }
    Family family = Family.named(name).withMaxVersions(1 + random.nextInt(5));
    return new Choice(
        new TableCall.SetFamily(name, family.maxVersions()),
        OperationRequest.alterTable(table, List.of(family), List.of()));
  }

  private Choice create() {
    Family family = Family.named(RowFormat.FAMILY).withMaxVersions(1 + random.nextInt(5));
    List<ByteString> splits = OperationRequest.evenHexSplits(1 + random.nextInt(usualShards));
    return new Choice(
        new TableCall.Create(
            ImmutableSortedMap.of(family.name(), family.maxVersions()),
            splits.stream().map(ByteString::toStringUtf8).toList()),
        OperationRequest.createTable(table, List.of(family), splits));
  }
}
