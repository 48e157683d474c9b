package io.refloat.cli.operations;

import static io.refloat.cli.frame.Escapes.argument;
import static io.refloat.cli.frame.Escapes.escape;

import io.refloat.cli.frame.ByteSizes;
import io.refloat.cli.frame.ClientCommand;
import io.refloat.cli.frame.TextTable;
import io.refloat.client.Admin;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.ShardInfo;
import io.refloat.protocol.admin.QuarantinedShard;
import io.refloat.protocol.admin.ShardSize;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code refloat shard}. */
@Command(
    name = "shard",
    description =
        "List, split, merge and move shards. A shard is named by any key in it, written as the list prints it.",
    footer = "refloat shard list metrics",
    subcommands = {
      ShardCommand.ListAll.class,
      ShardCommand.Split.class,
      ShardCommand.Merge.class,
      ShardCommand.Move.class
    })
public final class ShardCommand {
  @Command(
      name = "list",
      description = "List a table's shards. The first start and the last end are empty.",
      footer = "refloat shard list metrics --sort requests")
  static final class ListAll extends ClientCommand {
    @Parameters(paramLabel = "TABLE")
    private String table;

    @Option(
        names = "--sort",
        paramLabel = "BY",
        description =
            "key, or with the highest first: requests, stored, unflushed or files. Default: key.")
    private Order order = Order.KEY;

    private enum Order {
      KEY,
      REQUESTS,
      STORED,
      UNFLUSHED,
      FILES
    }

    private record Listed(
        String start,
        String end,
        @Nullable String server,
        String state,
        long id,
        long epoch,
        boolean quarantined,
        int files,
        long storedBytes,
        long unflushedBytes,
        long requestsPerSecond) {
      static Listed of(ShardInfo shard, boolean quarantined, ShardSize size) {
        return new Listed(
            escape(shard.start()),
            escape(shard.end()),
            shard.server() == null ? null : shard.server().getName(),
            shard.state().name().toLowerCase(Locale.ROOT),
            shard.id(),
            shard.epoch(),
            quarantined,
            size.getFiles(),
            size.getStoredBytes(),
            size.getUnflushedBytes(),
            size.getRequestsPerSecond());
      }

      long rankBy(Order order) {
        return switch (order) {
          case KEY -> 0;
          case REQUESTS -> requestsPerSecond;
          case STORED -> storedBytes;
          case UNFLUSHED -> unflushedBytes;
          case FILES -> files;
        };
      }

      String stateText() {
        return quarantined ? state + ", quarantined" : state;
      }
    }

    @Override
    protected void run(RefloatClient client) {
      Set<Long> quarantined =
          client.admin().status().getQuarantinedList().stream()
              .map(QuarantinedShard::getId)
              .collect(Collectors.toSet());
      var sizes = new HashMap<Long, ShardSize>();
      client.admin().shardSizes(table).forEach(size -> sizes.put(size.getShardId(), size));
      List<Listed> shards =
          client.admin().shards(table).stream()
              .map(
                  shard ->
                      Listed.of(
                          shard,
                          quarantined.contains(shard.id()),
                          sizes.getOrDefault(shard.id(), ShardSize.getDefaultInstance())))
              .sorted(Comparator.comparingLong(shard -> -shard.rankBy(order)))
              .toList();
      var text =
          new TextTable(
              "START", "END", "SERVER", "STATE", "FILES", "STORED", "UNFLUSHED", "REQUESTS/S");
      shards.forEach(
          shard ->
              text.row(
                  shard.start(),
                  shard.end(),
                  shard.server(),
                  shard.stateText(),
                  shard.files(),
                  ByteSizes.format(shard.storedBytes()),
                  ByteSizes.format(shard.unflushedBytes()),
                  shard.requestsPerSecond()));
      output().result(shards, text::toString);
    }
  }

  @Command(
      name = "split",
      description = "Split a shard in two, without copying data.",
      footer = "refloat shard split metrics 18000000")
  static final class Split extends SubmittingCommand {
    @Parameters(index = "1", paramLabel = "KEY", description = "The first key of the upper half.")
    private String key;

    @Override
    OperationRequest request(String table, Admin admin) {
      return OperationRequest.splitShard(table, argument(key));
    }
  }

  @Command(
      name = "merge",
      description = "Join a shard with the next, without copying data.",
      footer = "refloat shard merge metrics 10000000")
  static final class Merge extends SubmittingCommand {
    @Parameters(index = "1", paramLabel = "KEY", description = "Any key in the lower shard.")
    private String key;

    @Override
    OperationRequest request(String table, Admin admin) {
      return OperationRequest.mergeShards(table, argument(key));
    }
  }

  @Command(
      name = "move",
      description = "Move a shard to another server.",
      footer = "refloat shard move metrics 10000000 server-2")
  static final class Move extends SubmittingCommand {
    @Parameters(index = "1", paramLabel = "KEY", description = "Any key in the shard.")
    private String key;

    @Parameters(index = "2", paramLabel = "SERVER", description = "A name from 'refloat status'.")
    private String server;

    @Override
    OperationRequest request(String table, Admin admin) {
      return OperationRequest.moveShard(table, argument(key), server);
    }
  }
}
