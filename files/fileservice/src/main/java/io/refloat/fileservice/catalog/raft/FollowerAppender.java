package io.refloat.fileservice.catalog.raft;

import io.refloat.environment.Backoff;
import io.refloat.environment.Signal;
import io.refloat.protocol.Address;
import io.refloat.protocol.files.group.RaftMessage;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the leader's log to one follower, a batch at a time; Ratis builds the batches and decides
 * what is committed. Unlike Ratis's own sender it is never late to wake, does not take a slow disk
 * for a lost follower, and sends no snapshots.
 *
 * <p>Its thread must never take the server's lock: a leader that steps down holds that lock while
 * it waits, for up to five seconds, for its senders to end.
 */
final class FollowerAppender extends LogAppenderBase {
  private static final Logger log = LoggerFactory.getLogger(FollowerAppender.class);
  private static final Duration RETRY_AFTER = Duration.ofMillis(50);

  /** A member that is down is called about as often as one that is up. */
  private static final Backoff UNREACHABLE = new Backoff(RETRY_AFTER, ElectionTimeout.SHORTEST);

  private static final Duration NEWCOMER_IS_STUCK = Duration.ofSeconds(8);

  private final RaftPeers peers;
  private final Consumer<Exception> onLogFailure;
  private final Address follower;
  private final Signal work;
  private final DiskWatch ownDisk = new DiskWatch();
  private final AtomicReference<Runnable> onceConfirmed = new AtomicReference<>(() -> {});
  private int failures;
  private volatile long progressNanos;

  FollowerAppender(
      RaftServer.Division server,
      LeaderState leader,
      FollowerInfo follower,
      RaftPeers peers,
      Consumer<Exception> onLogFailure) {
    super(server, leader, follower);
    this.peers = peers;
    this.progressNanos = peers.environment().nanos();
    this.onLogFailure = onLogFailure;
    this.follower = RaftNames.addressOf(follower.getId());
    this.work = new Signal(peers.environment());
    follower.setAttemptedToInstallSnapshot();
  }

  @Override
  public void run() throws InterruptedException {
    while (isRunning()) {
      try {
        if (ownDiskHoldsBack() || peers.majorityCannotCallUs()) {
          peers.environment().sleep(RETRY_AFTER);
        } else if (shouldSendAppendEntries()) {
          sendBatch();
        } else {
          work.await(Duration.ofMillis(getHeartbeatWaitTimeMs()));
        }
      } catch (IOException | RuntimeException e) {
        // A batch may also fail because the leader is stepping down.
        if (stillRunsOnceSettled()) {
          onLogFailure.accept(e);
        }
        return;
      }
    }
  }

  @Override
  public void notifyLogAppender() {
    work.raise();
  }

  /**
   * Ratis would beat more slowly as the timeout grows, which gives away half of the gain. A starved
   * leader does, and followers that are not starved then replace it.
   */
  @Override
  public long getHeartbeatWaitTimeMs() {
    long every = ElectionTimeout.HEARTBEAT.toMillis() * (peers.environment().isStarved() ? 3 : 1);
    long sinceReply = getFollower().getLastRpcResponseTime().elapsedTimeMs();
    long sinceBeat = getFollower().getLastHeartbeatSendTime().elapsedTimeMs();
    return Math.min(
        super.getHeartbeatWaitTimeMs(), Math.max(every - sinceReply, every / 2 - sinceBeat));
  }

  @Override
  public long getCallId() {
    return CallId.get();
  }

  @Override
  public Comparator<Long> getCallIdComparator() {
    return CallId.getComparator();
  }

  private boolean ownDiskHoldsBack() {
    var indexes =
        new DiskWatch.Indexes(
            getRaftLog().getNextIndex() - 1,
            getRaftLog().getFlushIndex(),
            getFollower().getMatchIndex());
    return ownDisk.holdsBack(indexes, peers.environment().nanos());
  }

  /** Another thread waits for the server's lock, so that this one can still be interrupted. */
  private boolean stillRunsOnceSettled() throws InterruptedException {
    if (!isRunning()) {
      return false;
    }
    var settled = new CountDownLatch(1);
    peers
        .environment()
        .start(
            "catalog-settling",
            () -> {
              synchronized (getServer()) {
                settled.countDown();
              }
            });
    settled.await();
    return isRunning();
  }

  private void sendBatch() throws IOException, InterruptedException {
    AppendEntriesRequestProto request = nextRequest();
    if (request == null) {
      return;
    }
    resetHeartbeatTrigger();
    getFollower().updateLastRpcSendTime(request.getEntriesCount() == 0);
    AppendEntriesReplyProto reply = exchange(request);
    if (reply == null) {
      peers.environment().sleep(UNREACHABLE.after(failures));
      return;
    }
    stillFollows(reply.getTerm(), request.getLeaderTerm());
    switch (reply.getResult()) {
      case SUCCESS -> matched(request, reply);
      case INCONSISTENCY -> goBackTo(reply.getNextIndex());
      case NOT_LEADER, UNRECOGNIZED -> {
        // The inherited onFollowerTerm takes the server's lock, only to queue this event.
        getLeaderState().onFollowerTerm(getFollower(), reply.getTerm());
        peers.environment().sleep(RETRY_AFTER);
      }
    }
  }

  private @Nullable AppendEntriesRequestProto nextRequest() throws IOException {
    getFollower().updateNextIndex(firstSendable());
    AppendEntriesRequestProto request;
    try {
      request = newAppendEntriesRequest(CallId.getAndIncrement(), false);
    } catch (IOException | RuntimeException e) {
      // The entries may have been purged just now, which is no failure of the log.
      if (getFollower().getNextIndex() < firstSendable()) {
        return null;
      }
      throw e;
    }
    // With no previous entry to match, a follower would take its own first one to be committed.
    return request == null || request.hasPreviousLog()
        ? request
        : request.toBuilder().setLeaderCommit(RaftLog.INVALID_LOG_INDEX).build();
  }

  private @Nullable AppendEntriesReplyProto exchange(AppendEntriesRequestProto request)
      throws InterruptedException {
    CompletableFuture<RaftMessage> reply = peers.appendEntries(follower, request);
    while (true) {
      try {
        RaftMessage answer = peers.environment().await(reply, peers.slowReply());
        failures = 0;
        peers.answeredBy(follower, answer.getUnelectable());
        return AppendEntriesReplyProto.parseFrom(answer.getContent().toByteArray());
      } catch (TimeoutException e) {
        peers.term(follower).thenAccept(term -> stillFollows(term, request.getLeaderTerm()));
      } catch (ExecutionException | IOException e) {
        if (failures++ == 0) {
          log.info("Catalog member {} does not follow: {}", follower, e.getMessage());
        }
        return null;
      }
    }
  }

  private void stillFollows(long followersTerm, long ourTerm) {
    if (followersTerm == ourTerm && !isStuckNewcomer()) {
      Runnable next = peers.electionTimeout().answered(follower, peers.othersNeeded());
      Objects.requireNonNull(onceConfirmed.getAndSet(next)).run();
      getFollower().updateLastRpcResponseTime();
    }
  }

  /** Ratis gives up a change of members only if a newcomer seems to be silent. */
  private boolean isStuckNewcomer() {
    return peers.environment().since(progressNanos).compareTo(NEWCOMER_IS_STUCK) > 0
        && getServer().getRaftConf().getPeer(getFollowerId()) == null;
  }

  private void matched(AppendEntriesRequestProto request, AppendEntriesReplyProto reply) {
    long matched = RatisInstance.lastIndexOf(request);
    getLeaderState().onFollowerCommitIndex(getFollower(), reply.getFollowerCommit());
    getFollower().updateNextIndex(matched + 1);
    progressNanos = peers.environment().nanos();
    if (getFollower().updateMatchIndex(matched)) {
      getLeaderState().onFollowerSuccessAppendEntries(getFollower());
    }
  }

  private void goBackTo(long nextIndex) throws InterruptedException {
    long sendable = firstSendable();
    TermIndex needed = getPrevious(sendable);
    if (nextIndex < sendable && needed != null) {
      peers.tellFallenBehind(follower, RaftNames.positionOf(needed));
      peers.environment().sleep(RETRY_AFTER);
    }
    getFollower().setNextIndex(Math.min(nextIndex, getRaftLog().getNextIndex()));
  }

  /** The first entry that is in the log, and whose predecessor's term is known. */
  private long firstSendable() {
    long start = getRaftLog().getStartIndex();
    if (start == RaftLog.INVALID_LOG_INDEX) {
      return getRaftLog().getNextIndex();
    }
    return start == 0 || getPrevious(start) != null ? start : start + 1;
  }
}
