package io.refloat.server;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.grpc.Status;
import io.refloat.protocol.Address;
import io.refloat.protocol.Network;
import io.refloat.protocol.Routes;
import io.refloat.protocol.admin.AdminGrpc;
import io.refloat.protocol.admin.LocateReply;
import io.refloat.protocol.control.FileChange;
import io.refloat.protocol.control.HeartbeatReply;
import io.refloat.protocol.control.HeartbeatRequest;
import io.refloat.protocol.control.JoinReply;
import io.refloat.protocol.control.JoinRequest;
import io.refloat.protocol.control.MembershipGrpc;
import io.refloat.protocol.control.RecordFilesReply;
import io.refloat.protocol.control.RecordFilesRequest;
import io.refloat.protocol.control.RecordManifestReply;
import io.refloat.protocol.control.RecordManifestRequest;
import io.refloat.protocol.tenants.TenantRules;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/** Answers servers as a coordinator would, but decides nothing: the test does. */
final class ScriptedCoordinator {
  final Address address;

  final Map<Long, ShardRecord> shards = new TreeMap<>();
  final List<JoinRequest> joins = new ArrayList<>();
  final List<HeartbeatRequest> heartbeats = new ArrayList<>();
  final Set<Long> dismissed = new HashSet<>();
  final Map<Long, RecordManifestRequest> manifests = new HashMap<>();
  TenantRules rules = TenantRules.getDefaultInstance();
  boolean recordsFiles = true;
  boolean rejectsReports;
  int largestReport;
  int largestReportBytes;

  private final Map<String, Long> liveByName = new HashMap<>();

  ScriptedCoordinator(Network network, Address listen) {
    var active = LocateReply.newBuilder().setActive(true).setGeneration(1).build();
    address =
        network
            .listen(
                listen,
                new Routes()
                    .add(AdminGrpc.getLocateMethod(), _ -> completedFuture(active))
                    .add(MembershipGrpc.getJoinMethod(), request -> completedFuture(join(request)))
                    .add(MembershipGrpc.getHeartbeatMethod(), beat -> completedFuture(heard(beat)))
                    .add(
                        MembershipGrpc.getRecordManifestMethod(),
                        request -> completedFuture(recordManifest(request)))
                    .add(
                        MembershipGrpc.getRecordFilesMethod(),
                        request -> completedFuture(record(request))))
            .address();
  }

  /** The server's latest incarnation that has sent a heartbeat, or 0. */
  synchronized long incarnationOf(String name) {
    return liveByName.getOrDefault(name, 0L);
  }

  private synchronized JoinReply join(JoinRequest request) {
    if (!joins.contains(request)) {
      joins.add(request);
    }
    var reply = JoinReply.newBuilder().setIncarnation(joins.indexOf(request) + 1);
    if (rules.hasStamp()) {
      reply.getRulesBuilder().setRules(rules);
    }
    return reply.build();
  }

  private synchronized HeartbeatReply heard(HeartbeatRequest beat) {
    long incarnation = beat.getIncarnation();
    heartbeats.add(beat);
    liveByName.merge(joins.get((int) incarnation - 1).getName(), incarnation, Math::max);
    return HeartbeatReply.newBuilder().setDismissed(dismissed.contains(incarnation)).build();
  }

  private synchronized RecordManifestReply recordManifest(RecordManifestRequest request) {
    manifests.merge(
        request.getIncarnation(),
        request,
        BinaryOperator.maxBy(comparingLong(report -> report.getManifest().getFile())));
    return RecordManifestReply.newBuilder().setRecorded(true).build();
  }

  private synchronized RecordFilesReply record(RecordFilesRequest request) {
    if (!recordsFiles) {
      throw Status.UNAVAILABLE.asRuntimeException();
    }
    if (rejectsReports) {
      throw Status.INVALID_ARGUMENT.asRuntimeException();
    }
    largestReportBytes = Math.max(largestReportBytes, request.getSerializedSize());
    largestReport = Math.max(largestReport, request.getChangesCount());
    var reply = RecordFilesReply.newBuilder();
    for (FileChange change : request.getChangesList()) {
      ShardRecord shard = requireNonNull(shards.get(change.getShardId()));
      reply.addRecorded(shard.record(request.getIncarnation(), change));
    }
    return reply.build();
  }
}
