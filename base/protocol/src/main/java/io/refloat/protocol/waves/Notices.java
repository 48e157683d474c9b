package io.refloat.protocol.waves;

import io.grpc.MethodDescriptor;
import io.refloat.protocol.control.HostingGrpc;
import io.refloat.protocol.silence.SilenceGrpc;
import io.refloat.protocol.wave.Answer;
import io.refloat.protocol.wave.Notice;
import io.refloat.protocol.wave.WaveRequest;
import java.util.concurrent.CompletableFuture;

/** Turns the notices of a wave into the calls that they stand for. */
public final class Notices {
  private Notices() {}

  /** Makes calls to one server. */
  public interface Recipient {
    <Q, R> CompletableFuture<R> call(MethodDescriptor<Q, R> method, Q request);
  }

  /** For a notice that is whole. */
  public static CompletableFuture<Answer> deliver(Notice notice, Recipient to) {
    return switch (notice.getKindCase()) {
      case SILENCE ->
          to.call(SilenceGrpc.getReportMethod(), notice.getSilence())
              .thenApply(it -> Answer.newBuilder().setSilence(it).build());
      case PREPARE ->
          to.call(HostingGrpc.getPrepareMethod(), notice.getPrepare())
              .thenApply(it -> Answer.newBuilder().setPrepare(it).build());
      case COMMAND ->
          to.call(HostingGrpc.getCommandMethod(), notice.getCommand())
              .thenApply(it -> Answer.newBuilder().setCommand(it).build());
      case KIND_NOT_SET -> CompletableFuture.completedFuture(Answer.getDefaultInstance());
    };
  }

  /** One of the wave's notices, with the part that it shares with others. */
  public static Notice whole(Notice notice, WaveRequest wave) {
    int part = notice.getShared();
    if (part < 0 || part > wave.getSharedCount()) {
      throw new IllegalArgumentException("the wave has no shared part " + part);
    }
    return part == 0 ? notice : merge(wave.getShared(part - 1), notice);
  }

  public static Notice merge(Notice shared, Notice own) {
    return shared.toBuilder().mergeFrom(own).clearShared().build();
  }
}
