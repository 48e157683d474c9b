package io.refloat.coordinator;

import static io.refloat.coordinator.SimulatedCluster.shardsIn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.refloat.coordinator.world.SimulatedServer;
import io.refloat.protocol.MapPages;
import io.refloat.protocol.MapUpdate;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.CancelRequest;
import io.refloat.protocol.admin.ListOperationsRequest;
import io.refloat.protocol.admin.Operation;
import io.refloat.protocol.admin.Recovery;
import io.refloat.protocol.admin.ShardLocation;
import io.refloat.protocol.admin.SubmitRequest;
import io.refloat.protocol.admin.WatchMapRequest;
import io.refloat.protocol.control.ShardCommand;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Operations as an operator sees them, also with servers that will not do as they are told. */
class OperationsTest {
  @Test
  void aBadRequestGetsOneClearLineAndChangesNothing() {
    SimulatedCluster.run(
        1,
        1,
        2,
        cluster -> {
          MapUpdate before = cluster.map("t");
          var refusals = new LinkedHashMap<SubmitRequest.Builder, String>();
          refusals.put(Ask.create("t", ""), "ALREADY_EXISTS: table 't' already exists");
          refusals.put(
              Ask.create("a/b\n", ""), "INVALID_ARGUMENT: 'a/b\\x0a' is not a valid table");
          refusals.put(Ask.create("u", "aa"), "INVALID_ARGUMENT: the split key 'a' is given twice");
          refusals.put(Ask.drop("u"), "NOT_FOUND: there is no table 'u'");
          refusals.put(Ask.dropFamily("t", "g"), "NOT_FOUND: table 't' has no family 'g'");
          var crowded = Ask.addFamily("t", "g0");
          IntStream.range(1, 100)
              .forEach(i -> crowded.mergeFrom(Ask.addFamily("t", "g" + i).build()));
          refusals.put(crowded, "INVALID_ARGUMENT: a table has at most 100 families, and this");
          refusals.put(
              Ask.split("t", "b"), "INVALID_ARGUMENT: a shard of 't' already starts at 'b'");
          refusals.put(
              Ask.split("t", "k".repeat(5_000)), "INVALID_ARGUMENT: a row key has at most");
          refusals.put(Ask.merge("t", "z"), "INVALID_ARGUMENT: 'z' is in the last shard");
          refusals.put(Ask.move("t", "b", "s9"), "NOT_FOUND: there is no live server 's9'");
          refusals.put(
              Ask.drop("t").clearKind(), "INVALID_ARGUMENT: the request names no operation");
          refusals.forEach(
              (request, line) ->
                  assertThatThrownBy(() -> cluster.submit(request)).hasMessageStartingWith(line));
          assertThat(cluster.map("t")).isEqualTo(before);
          // Besides the creation of "t", only the refusals that depend on the state are recorded.
          assertThat(endings(cluster))
              .containsExactlyInAnyOrder(
                  "create_table COMPLETED",
                  "create_table ROLLED_BACK",
                  "drop_table ROLLED_BACK",
                  "alter_table ROLLED_BACK",
                  "alter_table ROLLED_BACK",
                  "split_shard ROLLED_BACK",
                  "merge_shards ROLLED_BACK",
                  "move_shard ROLLED_BACK");
        });
  }

  @Test
  void allTablesTogetherMustFitTheServersAndLongKeysCountForMore() {
    SimulatedCluster.run(
        1,
        1,
        1,
        cluster -> {
          cluster.complete(withLongKeys("u"));

          assertThatThrownBy(() -> cluster.submit(withLongKeys("v")))
              .hasMessageContaining("have room for");
        });
  }

  @Test
  void theFamiliesOfAllTablesTogetherAreBounded() {
    SimulatedCluster.run(
        1,
        1,
        1,
        cluster -> {
          assertThatThrownBy(
                  () -> {
                    for (int table = 0; table < 1_000; table++) {
                      cluster.complete(withLongFamilies("u" + table));
                    }
                  })
              .hasMessageContaining("no room for more families");

          cluster.complete(Ask.drop("u0"));
          cluster.complete(withLongFamilies("v"));
        });
  }

  private static SubmitRequest.Builder withLongFamilies(String table) {
    SubmitRequest.Builder request = Ask.create(table, "");
    for (int family = 1; family < 100; family++) {
      request
          .getCreateTableBuilder()
          .addFamiliesBuilder()
          .setName("f".repeat(125) + family)
          .setMaxVersions(1);
    }
    return request;
  }

  private static SubmitRequest.Builder withLongKeys(String table) {
    SubmitRequest.Builder request = Ask.create(table, "");
    for (int key = 0; key < 700; key++) {
      request
          .getCreateTableBuilder()
          .addSplitKeys(ByteString.copyFromUtf8("k".repeat(4_000) + key));
    }
    return request;
  }

  private static List<String> endings(SimulatedCluster cluster) {
    var all = ListOperationsRequest.getDefaultInstance();
    return cluster.call(AdminGrpc.getListOperationsMethod(), all).getOperationsList().stream()
        .map(operation -> operation.getKind() + " " + operation.getState())
        .toList();
  }

  @Test
  void aLateCopyOfARefusedRequestHasNoEffect() {
    SimulatedCluster.run(
        1,
        1,
        2,
        cluster -> {
          SubmitRequest.Builder drop = Ask.drop("u");
          assertThatThrownBy(() -> cluster.submit(drop)).hasMessageStartingWith("NOT_FOUND");
          cluster.complete(Ask.create("u", "b"));
          cluster.restartCoordinator(0);

          assertThatThrownBy(() -> cluster.call(AdminGrpc.getSubmitMethod(), drop.build()))
              .hasMessage("NOT_FOUND: there is no table 'u'");
          cluster.sleep(Duration.ofSeconds(5));
          assertThat(shardsIn(cluster.map("u"))).hasSize(2);
        });
  }

  @Test
  void aRetryIsNotRefusedBecauseItsFirstTrySucceeded() {
    SimulatedCluster.run(
        1,
        1,
        2,
        cluster -> {
          SubmitRequest.Builder request = Ask.split("t", "bb");
          long id = cluster.awaitEnd(cluster.submit(request)).getId();
          cluster.restartCoordinator(0);
          assertThat(cluster.call(AdminGrpc.getSubmitMethod(), request.build()).getId())
              .isEqualTo(id);
        });
  }

  @Test
  void aTokenThatWasUsedForAnotherRequestIsRefused() {
    SimulatedCluster.run(
        1,
        1,
        2,
        cluster -> {
          SubmitRequest.Builder create = Ask.create("v", "");
          long id = cluster.awaitEnd(cluster.submit(create)).getId();
          cluster.restartCoordinator(0);

          SubmitRequest drop = Ask.drop("t").setToken(create.getToken()).build();
          assertThatThrownBy(() -> cluster.call(AdminGrpc.getSubmitMethod(), drop))
              .hasMessageStartingWith("INVALID_ARGUMENT: the token has been used for a different");
          SubmitRequest repeat = create.setDeadlineMillis(5).setClaimedSubmitter("bob").build();
          assertThat(cluster.call(AdminGrpc.getSubmitMethod(), repeat).getId()).isEqualTo(id);
        });
  }

  @Test
  void theLocksOfShardsWithLongKeysHaveShortNamesThatStillTellThemApart() {
    SimulatedCluster.run(
        1,
        1,
        2,
        cluster -> {
          String key = "m" + "\0".repeat(4_000);
          cluster.complete(Ask.split("t", key + 1));
          cluster.complete(Ask.split("t", key + 2));
          cluster.world.stalling = ShardCommand::hasFlush;
          cluster.submit(Ask.split("t", key + 11));
          long sameShard = cluster.submit(Ask.split("t", key + 12));
          long nextShard = cluster.submit(Ask.split("t", key + 21));
          cluster.sleep(Duration.ofSeconds(1));

          assertThat(cluster.operation(nextShard).getState()).isEqualTo(Operation.State.RUNNING);
          assertThat(cluster.operation(sameShard).getBlockersList())
              .singleElement()
              .matches(blocker -> blocker.getSerializedSize() < 300, "is short");
          cluster.world.stalling = _ -> false;
        });
  }

  @Test
  void operationsQueuedOnOneShardTakeEffectOneAfterAnother() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          long hold = cluster.submit(Ask.hold("t"));
          List<Long> splits =
              Stream.of("mm", "mc", "mt", "ma", "mm")
                  .map(key -> cluster.submit(Ask.split("t", key)))
                  .toList();
          cluster.call(AdminGrpc.getCancelMethod(), CancelRequest.newBuilder().setId(hold).build());
          for (long id : splits.subList(0, 4)) {
            assertThat(cluster.awaitEnd(id).getState()).isEqualTo(Operation.State.COMPLETED);
          }
          assertThat(cluster.awaitEnd(splits.getLast()).getReason()).contains("already starts at");
          assertThat(cluster.status().getShards()).isEqualTo(28);
        });
  }

  /** Hazard 8: a table is created again under its old name, and old edits reappear. */
  @Test
  void aTableMadeUnderAnOldNameSharesNothingWithIt() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          MapUpdate old = cluster.map("t");
          cluster.complete(Ask.drop("t"));
          cluster.complete(Ask.create("t", "bcd"));
          MapUpdate made = cluster.map("t");
          assertThat(made.schema().getId()).isNotEqualTo(old.schema().getId());
          long lastEpoch =
              shardsIn(old).stream().mapToLong(ShardLocation::getEpoch).max().orElseThrow();
          assertThat(shardsIn(made)).allMatch(shard -> shard.getEpoch() > lastEpoch);
          cluster.servers.get(0).node.kill();
          cluster.awaitRecovered(1);
        });
  }

  /** Hazard 6: a dying server's refusal is taken for a clean close. */
  @Test
  void aCloseThatCannotFinishEndsInEviction() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          SimulatedServer source = cluster.ownerOf("m");
          source.standIn().failing = ShardCommand::hasClose;
          long move = cluster.submit(Ask.move("t", "m", cluster.otherThan(source).name));
          cluster.sleep(Duration.ofSeconds(10));
          assertThat(cluster.shardAt("m").getState()).isEqualTo(ShardLocation.State.CLOSING);
          assertThat(awaitState(cluster, "m", ShardLocation.State.OPEN))
              .isLessThan(Duration.ofSeconds(2));
          assertThat(cluster.awaitEnd(move).getState()).isEqualTo(Operation.State.COMPLETED);
          assertThat(cluster.recoveries())
              .extracting(Recovery::getServer)
              .containsExactly(source.name);
        });
  }

  @Test
  void aMoveToAServerThatCannotOpenTheShardGoesBack() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          SimulatedServer source = cluster.ownerOf("m");
          SimulatedServer target = cluster.otherThan(source);
          target.standIn().failing = ShardCommand::hasOpen;
          Operation move = cluster.awaitEnd(cluster.submit(Ask.move("t", "m", target.name)));
          assertThat(move.getState()).isEqualTo(Operation.State.ROLLED_BACK);
          assertThat(move.getReason()).contains("could not open");
          assertThat(cluster.ownerOf("m")).isSameAs(source);
          assertThat(cluster.recoveries()).isEmpty();
        });
  }

  @Test
  void anOrphanThatOneServerCannotOpenGoesToAnother() {
    SimulatedCluster.run(
        1,
        1,
        3,
        cluster -> {
          cluster.servers.get(1).standIn().failing = ShardCommand::hasOpen;
          cluster.servers.get(0).node.kill();
          assertThat(cluster.awaitRecovered(1)).isLessThan(Duration.ofSeconds(2));
          assertThat(cluster.servers.get(2).standIn().shardsServed()).isEqualTo(16);
        });
  }

  /** Hazard 29: a merge that rolls back leaves both parents closed. */
  @Test
  void aMergeWhoseOtherServerDiesReopensTheHealthyShardAtOnce() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          SimulatedServer upper = cluster.ownerOf("n");
          assertThat(cluster.ownerOf("m")).isNotSameAs(upper);
          upper.standIn().failing = ShardCommand::hasClose;
          long merge = cluster.submit(Ask.merge("t", "m"));
          awaitState(cluster, "m", ShardLocation.State.CLOSED);
          upper.node.kill();
          assertThat(awaitState(cluster, "m", ShardLocation.State.OPEN))
              .isLessThan(Duration.ofMillis(200));
          assertThat(cluster.awaitEnd(merge).getState()).isEqualTo(Operation.State.ROLLED_BACK);
          assertThat(cluster.status().getOfflineShards()).isZero();
        });
  }

  /** Hazard 9: the parent's server dies during a split, and the children miss its edits. */
  @Test
  void theChildrenOfAnOrphanInheritItsUnflushedEdits() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          SimulatedServer owner = cluster.ownerOf("m");
          owner.standIn().failing = ShardCommand::hasClose;
          long split = cluster.submit(Ask.split("t", "mm"));
          awaitState(cluster, "m", ShardLocation.State.CLOSING);
          cluster.sleep(Duration.ofSeconds(2));
          owner.node.pause();
          assertThat(cluster.awaitEnd(split).getState()).isEqualTo(Operation.State.COMPLETED);
          assertThat(cluster.image().shards())
              .filteredOn(shard -> shard.range().start().escaped().startsWith("m"))
              .hasSize(2)
              .extracting(child -> child.contents().bequests().size())
              .doesNotContain(0);
        });
  }

  @Test
  void aTableThatNoServerOpensIsRolledBackAtItsDeadline() {
    SimulatedCluster.run(
        1,
        1,
        2,
        cluster -> {
          cluster.servers.forEach(server -> server.standIn().failing = ShardCommand::hasOpen);
          long create = cluster.submit(Ask.create("u", "m").setDeadlineMillis(5_000));
          assertThatThrownBy(() -> cluster.map("u")).hasMessageStartingWith("NOT_FOUND");
          assertThat(cluster.awaitEnd(create).getState()).isEqualTo(Operation.State.ROLLED_BACK);
          assertThat(cluster.image().tables()).hasSize(1);
        });
  }

  @Test
  void aFollowerOfTheMapGetsOnlyWhatChangedEvenFromAnotherCoordinator() {
    SimulatedCluster.run(
        1,
        1,
        4,
        cluster -> {
          MapUpdate known = cluster.map("t");
          var follow =
              WatchMapRequest.newBuilder()
                  .setTable("t")
                  .setKnownTableId(known.schema().getId())
                  .setKnownVersion(known.version())
                  .setWaitMillis(1_000)
                  .build();
          assertThat(shardsIn(cluster.watch(follow))).isEmpty();
          cluster.complete(Ask.split("t", "mm"));
          cluster.restartCoordinator(0);
          MapUpdate news = cluster.watch(follow);
          assertThat(news.whole()).isFalse();
          assertThat(shardsIn(news)).containsExactly(cluster.shardAt("m"), cluster.shardAt("mm"));
          assertThat(MapPages.unpack(news.pages().getFirst()).getServersList()).hasSize(1);
        });
  }

  private static Duration awaitState(
      SimulatedCluster cluster, String key, ShardLocation.State state) throws InterruptedException {
    return cluster.await(key + " is " + state, () -> cluster.shardAt(key).getState() == state);
  }
}
