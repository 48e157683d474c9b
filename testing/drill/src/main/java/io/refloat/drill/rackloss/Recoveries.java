package io.refloat.drill.rackloss;

import com.google.protobuf.InvalidProtocolBufferException;
import io.refloat.drill.rackloss.CoordinatorWatch.Reign;
import io.refloat.drill.rackloss.Fall.Victim;
import io.refloat.drill.stage.Inspector;
import io.refloat.drill.stage.Session;
import io.refloat.drill.stage.Stage;
import io.refloat.protocol.admin.ClusterStatus;
import io.refloat.protocol.admin.Recovery;
import io.refloat.protocol.admin.ServerStatus;
import io.refloat.protocol.control.HeirReport;
import io.refloat.protocol.control.InspectReply;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** What the cluster itself says of a loss, with every time on the load's clock. */
record Recoveries(List<Times> servers, List<Reign> reigns, boolean isOnlyTable) {
  /** The recovery of one server, by the coordinator. */
  record Times(
      String server,
      long incarnation,
      int shards,
      long detectedNanos,
      long fencedNanos,
      long openedNanos) {}

  /**
   * One survivor's part in the recovery, from its own counters.
   *
   * @param tailsReadNanos when it last had gathered its edits from a dead log; long ago if never
   * @param askedNanos when the last of its shards began its first request
   * @param answeredNanos when the probe had its last answer from it; long ago if it had none
   * @param packedReport its {@link HeirReport}, in a form that members can exchange
   */
  record Work(
      String server,
      long logBytesSplit,
      long editsReplayed,
      long draftedNanos,
      long sealedNanos,
      long toldNanos,
      long tailsReadNanos,
      long openedNanos,
      long askedNanos,
      long answeredNanos,
      String packedReport) {
    HeirReport report() {
      try {
        return HeirReport.parseFrom(Base64.getDecoder().decode(packedReport));
      } catch (InvalidProtocolBufferException e) {
        throw new IllegalStateException(e);
      }
    }

    static List<Work> between(
        List<InspectReply> before,
        List<InspectReply> after,
        Map<String, Long> answered,
        Inspector by) {
      Map<String, InspectReply> earlier =
          before.stream().collect(Collectors.toMap(InspectReply::getName, it -> it));
      var work = new ArrayList<Work>();
      for (InspectReply to : after) {
        // One that was too slow to answer before may well be the last heir.
        InspectReply from = earlier.getOrDefault(to.getName(), to);
        work.add(
            new Work(
                to.getName(),
                to.getLogBytesSplit() - from.getLogBytesSplit(),
                to.getEditsReplayed() - from.getEditsReplayed(),
                by.nanosOf(to, to.getInherited().getDraftedMicros()),
                by.nanosOf(to, to.getInherited().getSealedMicros()),
                by.nanosOf(to, to.getToldToOpenMicros()),
                by.nanosOf(to, to.getTailsReadMicros()),
                by.nanosOf(to, to.getOpenedMicros()),
                by.nanosOf(to, to.getAskedMicros()),
                answered.getOrDefault(to.getName(), by.nanosOf(to, 0)),
                Base64.getEncoder().encodeToString(to.getInherited().toByteArray())));
      }
      return work;
    }
  }

  /** Waits until the recovery of every victim has ended. */
  static Recoveries await(Session session, List<Victim> victims, CoordinatorWatch watch)
      throws InterruptedException {
    ClusterStatus status =
        Stage.awaitValue(
            "every recovery has ended",
            () ->
                Optional.of(session.admin().status())
                    .filter(it -> haveEnded(victims, it) && watch.hasSeen(it.getGeneration())));
    return new Recoveries(
        of(victims, status).stream()
            .map(
                it ->
                    new Times(
                        it.getServer(),
                        it.getIncarnation(),
                        it.getShards(),
                        watch.nanosOf(it.getDetectedMicros()),
                        watch.nanosOf(it.getFencedMicros()),
                        watch.nanosOf(it.getOpenedMicros())))
            .toList(),
        watch.reigns(),
        session.admin().tables().size() == 1);
  }

  static List<Recovery> of(List<Victim> victims, ClusterStatus status) {
    List<Long> incarnations = victims.stream().map(Victim::incarnation).toList();
    return status.getRecoveriesList().stream()
        .filter(recovery -> incarnations.contains(recovery.getIncarnation()))
        .toList();
  }

  /** One that was lost as it joined may have no recovery. */
  private static boolean haveEnded(List<Victim> victims, ClusterStatus status) {
    List<Long> incarnations = victims.stream().map(Victim::incarnation).toList();
    return of(victims, status).stream().allMatch(it -> it.getOpenedMicros() > 0)
        && status.getServersList().stream()
            .filter(it -> it.getState() != ServerStatus.State.DEAD)
            .noneMatch(it -> incarnations.contains(it.getIncarnation()));
  }
}
