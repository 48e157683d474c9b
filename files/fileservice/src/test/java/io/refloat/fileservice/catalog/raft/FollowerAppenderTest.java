package io.refloat.fileservice.catalog.raft;

import static io.refloat.fileservice.catalog.LocalCatalog.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.grpc.MethodDescriptor;
import io.refloat.environment.Environment;
import io.refloat.environment.VersionGate;
import io.refloat.environment.VersionRange;
import io.refloat.fileservice.catalog.disk.MemberDisk;
import io.refloat.fileservice.catalog.disk.RaftFolder;
import io.refloat.fileservice.catalog.disk.VoterSet;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.Routes;
import io.refloat.protocol.files.group.CatalogPeerGrpc;
import io.refloat.protocol.files.group.RaftMessage;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.server.RaftServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A leader that steps down holds the server's lock while it waits for its senders. These tests hold
 * that lock themselves, so a sender that needs it is stuck for good rather than for five seconds.
 */
class FollowerAppenderTest {
  private static final Address LEADER = new Address("leader", 1);
  private static final Address FOLLOWER = new Address("follower", 1);
  private static final List<Address> MEMBERS = List.of(LEADER, FOLLOWER);
  private static final int SNAPSHOT_EVERY = 1000;

  private final Environment environment = Environment.system();
  private final Follower follower = new Follower();

  @TempDir Path root;

  @Test
  void aSenderThatHearsOfALaterTermDoesNotWaitForTheServersLock() throws Exception {
    var refusals = new AtomicInteger();
    var deposed =
        AppendEntriesReplyProto.newBuilder().setResult(AppendResult.NOT_LEADER).setTerm(1 << 20);

    holdingALeadersLock(
        () -> {
          follower.onAppend =
              () -> {
                refusals.incrementAndGet();
                return deposed.build();
              };
          await().atMost(PATIENCE).until(() -> refusals.get() > 2);
        });
  }

  @Test
  void aSenderWhoseBatchFailsCanBeStoppedWhileTheServersLockIsHeld() throws Exception {
    var failed = new CompletableFuture<Thread>();

    holdingALeadersLock(
        () -> {
          follower.onAppend =
              () -> {
                failed.complete(Thread.currentThread());
                throw new IllegalStateException("the log is closing");
              };
          assertThat(failed).succeedsWithin(PATIENCE);
          Thread sender = failed.join();
          sender.interrupt();
          await().atMost(PATIENCE).until(() -> !sender.isAlive());
        });
  }

  private void holdingALeadersLock(Runnable check) throws IOException {
    var peers = new RaftPeers(LEADER, MEMBERS, () -> VoterSet.of(MEMBERS), follower, environment);
    try (var disk = new MemberDisk(root, MEMBERS, new VersionGate(VersionRange.OF_THIS_BUILD))) {
      RaftFolder empty = disk.newDraft();
      disk.adopt(empty, empty.recover(false), 0);
      var failure = new RunFailure();
      var machine = new CatalogStateMachine(disk, SNAPSHOT_EVERY, environment, () -> {}, failure);
      try (var _ = new RatisInstance(peers, disk, machine, SNAPSHOT_EVERY, failure)) {
        RaftServer.Division server = machine.getServer().join().getDivision(RaftNames.GROUP);
        await().pollInSameThread().atMost(PATIENCE).until(() -> runIfLeading(server, check));
      }
    }
  }

  private static boolean runIfLeading(RaftServer.Division server, Runnable check) {
    synchronized (server) {
      boolean leads = server.getInfo().isLeaderReady();
      if (leads) {
        check.run();
      }
      return leads;
    }
  }

  /** Grants every vote, and answers entries on the sender's own thread. */
  private static final class Follower implements Network {
    private static final RequestVoteReplyProto VOTE =
        RequestVoteReplyProto.newBuilder()
            .setServerReply(
                RaftRpcReplyProto.newBuilder()
                    .setReplyId(RaftNames.idOf(FOLLOWER).toByteString())
                    .setSuccess(true))
            .build();

    volatile Supplier<AppendEntriesReplyProto> onAppend =
        () -> AppendEntriesReplyProto.newBuilder().setResult(AppendResult.SUCCESS).build();

    @Override
    public <Q, R> CompletableFuture<R> call(
        Address to, MethodDescriptor<Q, R> method, Q request, Duration timeout) {
      byte[] reply =
          method.equals(CatalogPeerGrpc.getRequestVoteMethod())
              ? VOTE.toByteArray()
              : onAppend.get().toByteArray();
      var wrapped = RaftMessage.newBuilder().setContent(ByteString.copyFrom(reply)).build();
      return CompletableFuture.completedFuture(
          method.parseResponse(wrapped.toByteString().newInput()));
    }

    @Override
    public Listener listen(Address address, Routes routes) {
      throw new UnsupportedOperationException("nobody calls the leader");
    }

    @Override
    public void close() {}
  }
}
