package io.refloat.procedure.example;

import io.refloat.procedure.Action;
import io.refloat.procedure.Lock;
import io.refloat.procedure.Next;
import io.refloat.procedure.Plan;
import io.refloat.procedure.Procedure;
import io.refloat.procedure.Resource;
import io.refloat.procedure.Step;
import java.util.List;

record BookSeat(String seat, String guest) implements Procedure<Theatre, Change, Request> {
  @Override
  public List<Lock> locks(Theatre theatre) {
    return List.of(Resource.named("stalls").child(seat).exclusive());
  }

  @Override
  public Plan<Theatre, Change, Request> plan() {
    return Plan.<Theatre, Change, Request>begin()
        .step("hold the seat", this::hold, step -> step.change(Change.freed(seat)).done())
        .step("charge the card", ask(Request.Kind.CHARGE), ask(Request.Kind.REFUND))
        .commit("sell the seat", step -> step.change(Change.sold(seat, guest)).done())
        .then("mail the ticket", ask(Request.Kind.MAIL));
  }

  private Next hold(Step<Theatre, Change, Request> step) {
    if (!step.state().isFree(seat)) {
      return step.fail("seat " + seat + " is taken");
    }
    return step.change(Change.held(seat)).done();
  }

  /** Sends a request, again after any crash, and sleeps until its answer is in the state. */
  private Action<Theatre, Change, Request> ask(Request.Kind kind) {
    return step -> {
      var request = new Request(kind, step.id());
      return step.state().isAnswered(request) ? step.done() : step.send(request).waitFor(request);
    };
  }
}
