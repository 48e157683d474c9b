package io.refloat.coordinator.waves;

import io.refloat.coordinator.state.ServerState;
import io.refloat.protocol.Address;
import io.refloat.protocol.control.CommandRequest;
import io.refloat.protocol.control.PrepareRequest;
import io.refloat.protocol.wave.Answer;
import io.refloat.protocol.wave.Notice;
import java.util.concurrent.CompletableFuture;

/**
 * One call to one server, as a wave carries it. Its request is {@code own} merged into {@code
 * shared}, and a wave has each shared part once, however many letters refer to that same object.
 *
 * @param answer fails as the call would. Cancelling it keeps back a letter that has not left yet
 */
public record Letter(
    Address to, String rack, Notice shared, Notice own, CompletableFuture<Answer> answer) {
  public Letter(Address to, String rack, Notice shared, Notice own) {
    this(to, rack, shared, own, new CompletableFuture<>());
  }

  public Letter(ServerState to, Notice shared, Notice own) {
    this(to.address(), to.rack(), shared, own);
  }

  public static Notice noticeOf(PrepareRequest.Builder request) {
    return Notice.newBuilder().setPrepare(request).build();
  }

  public static Notice noticeOf(CommandRequest.Builder request) {
    return Notice.newBuilder().setCommand(request).build();
  }

  /** Anything else is advice, which is not worth a second call once a relay has passed it on. */
  boolean needsAnswer() {
    return own.hasCommand();
  }
}
