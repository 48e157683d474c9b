package io.refloat.server.recovery;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.refloat.protocol.Address;
import io.refloat.protocol.ByteViews;
import io.refloat.protocol.control.CommandRequest;
import io.refloat.protocol.control.DeadLog;
import io.refloat.protocol.control.FetchEditsReply;
import io.refloat.protocol.control.FetchEditsRequest;
import io.refloat.protocol.control.Stretch;
import io.refloat.protocol.control.UnflushedEpoch;
import io.refloat.server.manifest.ManifestLocation;
import io.refloat.server.recovery.FencedWal.Splitter;
import io.refloat.storage.FencedLog.Span;
import io.refloat.storage.Locator;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** Between the messages about dead logs and this package's own types. */
public final class RecoveryWire {
  private RecoveryWire() {}

  /** The log of {@code dead}, which the request must describe. */
  public static FencedWal decodeDeadLog(CommandRequest request, long dead) {
    var log =
        request.getDeadLogsList().stream()
            .filter(each -> each.getIncarnation() == dead)
            .findAny()
            .orElseThrow(
                () -> new IllegalArgumentException("it lacks the log of incarnation " + dead));
    return decode(log);
  }

  public static FencedWal decode(DeadLog log) {
    return new FencedWal(
        log.getIncarnation(),
        log.getTailList().stream().map(RecoveryWire::decode).toList(),
        log.getSplittersList().stream()
            .map(it -> new Splitter(it.getIncarnation(), Address.parse(it.getAddress())))
            .toList(),
        log.hasManifest()
            ? Optional.of(ManifestLocation.decode(log.getManifest()))
            : Optional.empty(),
        log.getHasHoles(),
        log.hasSurvivingRuns()
            ? Optional.of(log.getSurvivingRuns().getNumbersList())
            : Optional.empty(),
        log.getLostRunsList());
  }

  /** For each epoch, the last counter that is not wanted. */
  public static SortedMap<Long, Long> decode(List<UnflushedEpoch> epochs) {
    var flushedThrough = new TreeMap<Long, Long>();
    epochs.forEach(it -> flushedThrough.merge(it.getEpoch(), it.getFlushedThrough(), Math::min));
    return flushedThrough;
  }

  public static EditQuery decode(FetchEditsRequest request) {
    return new EditQuery(
        request.getDeadIncarnation(),
        decode(request.getStretch()),
        decode(request.getEpochsList()),
        request.getAllowanceBytes(),
        request.getMayStopEarly());
  }

  public static FetchEditsReply encode(Optional<EditAnswer> answer) {
    var reply = FetchEditsReply.newBuilder().setWorking(answer.isEmpty());
    answer.ifPresent(it -> reply.setStoppedAt(it.stoppedAt()));
    for (EditGroup group : answer.map(EditAnswer::groups).orElse(List.of())) {
      List<ByteString> chunks =
          group.content().stream().map(UnsafeByteOperations::unsafeWrap).toList();
      reply
          .addGroupsBuilder()
          .setEpoch(group.epoch())
          .setEdits(group.edits())
          .setBytes(group.bytes())
          .setContent(ByteString.copyFrom(chunks)); // joins them with no copy
    }
    return reply.build();
  }

  static FetchEditsRequest encode(Splitter splitter, EditQuery wanted) {
    var request =
        FetchEditsRequest.newBuilder()
            .setSplitterIncarnation(splitter.incarnation())
            .setDeadIncarnation(wanted.dead())
            .setAllowanceBytes(wanted.allowanceBytes())
            .setMayStopEarly(wanted.mayStopEarly());
    Span stretch = wanted.stretch();
    request
        .getStretchBuilder()
        .setFirstEntry(stretch.first())
        .setEndEntry(stretch.end())
        .setBytes(stretch.bytes())
        .setLocator(ByteString.copyFrom(stretch.locator().toBytes()));
    wanted
        .flushedThrough()
        .forEach(
            (epoch, flushed) ->
                request.addEpochsBuilder().setEpoch(epoch).setFlushedThrough(flushed));
    return request.build();
  }

  static EditAnswer decode(FetchEditsReply reply) {
    List<EditGroup> groups =
        reply.getGroupsList().stream()
            .map(
                it ->
                    new EditGroup(
                        it.getEpoch(), it.getEdits(), it.getBytes(), contentOf(it.getContent())))
            .toList();
    return new EditAnswer(groups, reply.getStoppedAt());
  }

  private static List<ByteBuffer> contentOf(ByteString content) {
    return content.isEmpty() ? List.of() : List.of(ByteViews.of(content));
  }

  private static Span decode(Stretch stretch) {
    long first = stretch.getFirstEntry();
    long end = stretch.getEndEntry();
    if (first < 0 || end <= first || stretch.getBytes() < 0) {
      throw new IllegalArgumentException("not a stretch of a log: " + first + " to " + end);
    }
    return new Span(
        first, end, stretch.getBytes(), Locator.fromBytes(stretch.getLocator().toByteArray()));
  }
}
