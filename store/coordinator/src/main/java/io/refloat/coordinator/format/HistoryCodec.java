package io.refloat.coordinator.format;

import com.google.protobuf.InvalidProtocolBufferException;
import io.refloat.coordinator.state.ClusterHistory;
import io.refloat.coordinator.state.ClusterHistory.Detection;
import io.refloat.coordinator.state.ClusterHistory.FencedEnd;
import io.refloat.coordinator.state.ClusterHistory.ReportedLoss;
import io.refloat.coordinator.state.ClusterHistory.SeenCoordinator;
import io.refloat.coordinator.state.ClusterHistory.Silence;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.protocol.history.StoredHistory;
import java.time.Duration;

/** The stored form of a {@link ClusterHistory}, and of an addition to one. */
final class HistoryCodec {
  private HistoryCodec() {}

  static byte[] encode(ClusterHistory history) {
    var stored = StoredHistory.newBuilder();
    for (Detection it : history.detections()) {
      stored
          .addDetectionsBuilder()
          .setIncarnation(it.server().value())
          .setMicros(it.micros())
          .setStartKnown(it.startKnown());
    }
    for (Silence it : history.silences()) {
      stored
          .addSilencesBuilder()
          .setStartMicros(it.startMicros())
          .setEndMicros(it.endMicros())
          .setShards(it.shards());
    }
    for (SeenCoordinator it : history.coordinators()) {
      stored
          .addCoordinatorsBuilder()
          .setName(it.name())
          .setRack(it.rack())
          .setAddress(it.address())
          .setSeenMillis(it.seen().toMillis());
    }
    for (FencedEnd it : history.fencedEnds()) {
      stored
          .addFencedEndsBuilder()
          .setNumber(it.number())
          .setIncarnation(it.server().value())
          .setEnd(it.end())
          .setAtMillis(it.at().toMillis());
    }
    for (ReportedLoss it : history.losses()) {
      stored.addLossesBuilder().setPath(it.path()).setAccepted(it.accepted());
    }
    return stored.build().toByteArray();
  }

  static ClusterHistory decode(byte[] bytes) {
    try {
      StoredHistory stored = StoredHistory.parseFrom(bytes);
      return new ClusterHistory(
          stored.getDetectionsList().stream().map(HistoryCodec::detection).toList(),
          stored.getSilencesList().stream().map(HistoryCodec::silence).toList(),
          stored.getCoordinatorsList().stream().map(HistoryCodec::coordinator).toList(),
          stored.getFencedEndsList().stream().map(HistoryCodec::fencedEnd).toList(),
          stored.getLossesList().stream()
              .map(it -> new ReportedLoss(it.getPath(), it.getAccepted()))
              .toList());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("the cluster's history is malformed", e);
    }
  }

  private static Detection detection(StoredHistory.Detection it) {
    return new Detection(
        new IncarnationId(it.getIncarnation()), it.getMicros(), it.getStartKnown());
  }

  private static FencedEnd fencedEnd(StoredHistory.FencedEnd it) {
    return new FencedEnd(
        it.getNumber(),
        new IncarnationId(it.getIncarnation()),
        it.getEnd(),
        Duration.ofMillis(it.getAtMillis()));
  }

  private static Silence silence(StoredHistory.Silence it) {
    return new Silence(it.getStartMicros(), it.getEndMicros(), it.getShards());
  }

  private static SeenCoordinator coordinator(StoredHistory.Coordinator it) {
    return new SeenCoordinator(
        it.getName(), it.getRack(), it.getAddress(), Duration.ofMillis(it.getSeenMillis()));
  }
}
