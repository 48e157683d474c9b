package io.refloat.server.scheduling;

import io.refloat.environment.Environment;
import io.refloat.protocol.Routes;
import io.refloat.protocol.examination.ExaminationGrpc;
import io.refloat.protocol.examination.RespondReply;
import io.refloat.protocol.examination.RespondRequest;
import java.util.concurrent.CompletableFuture;

/** A server's part when the coordinator examines whether it is slow. */
public final class Examinee {
  /**
   * A few milliseconds of work, under either compiler. A digest takes twenty times as long without
   * the optimising one, and then varies by as much as a slow server does.
   */
  private static final int STRAIN_STEPS = 1_000_000;

  private final RequestScheduler scheduler;
  private final int steps;

  public Examinee(RequestScheduler scheduler, Environment environment) {
    this.steps = environment.workTakesTime() ? STRAIN_STEPS : 0;
    this.scheduler = scheduler;
  }

  public void addTo(Routes routes) {
    routes.add(ExaminationGrpc.getRespondMethod(), this::respond);
  }

  private CompletableFuture<RespondReply> respond(RespondRequest request) {
    return request.getUnderStrain()
        ? CompletableFuture.supplyAsync(this::strain, scheduler::offload).thenApply(_ -> reply())
        : CompletableFuture.completedFuture(reply());
  }

  private RespondReply reply() {
    return RespondReply.newBuilder().setItemsAdmitted(scheduler.itemsAdmitted()).build();
  }

  /** Each step needs the last, and the result is given so that none can be left out. */
  private long strain() {
    long value = 1;
    for (int step = 0; step < steps; step++) {
      value = (value ^ (value >>> 31)) * 0x9e3779b97f4a7c15L + step;
    }
    return value;
  }
}
