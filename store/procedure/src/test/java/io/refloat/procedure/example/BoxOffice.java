package io.refloat.procedure.example;

import io.refloat.procedure.Engine;
import io.refloat.procedure.Leader;
import java.util.List;

/** A leader whose bank and post do whatever they are asked, at once. */
record BoxOffice(Engine<Theatre, Change, Request> engine)
    implements Leader<Theatre, Change, Request> {
  @Override
  public void perform(List<Request> requests) {
    requests.forEach(
        request -> engine.post(transaction -> transaction.change(new Change.Answered(request))));
  }
}
