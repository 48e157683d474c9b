package io.refloat.procedure.example;

import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.procedure.Engine;
import io.refloat.procedure.Leader;
import io.refloat.procedure.Procedure;
import io.refloat.procedure.example.Request.Kind;
import io.refloat.procedure.testing.Scenario;
import java.util.EnumSet;
import java.util.Set;

class BookingScenario implements Scenario<Theatre, Change, Request> {
  private final Set<Kind> doneOutside = EnumSet.noneOf(Kind.class);

  @Override
  public Leader<Theatre, Change, Request> lead(Engine<Theatre, Change, Request> engine) {
    return requests -> {
      requests.forEach(request -> doneOutside.add(request.kind()));
      new BoxOffice(engine).perform(requests);
    };
  }

  @Override
  public Procedure<Theatre, Change, Request> procedure(Theatre theatre) {
    return new BookSeat("A1", "Ada");
  }

  @Override
  public void checkCompleted(Theatre theatre) {
    assertThat(theatre.seats()).containsEntry("A1", "sold to Ada");
    assertThat(doneOutside).containsExactly(Kind.CHARGE, Kind.MAIL);
  }

  @Override
  public void checkRolledBack(Theatre theatre) {
    assertThat(theatre.isFree("A1")).isTrue();
    assertThat(doneOutside).doesNotContain(Kind.MAIL);
    assertThat(doneOutside.contains(Kind.CHARGE) && !doneOutside.contains(Kind.REFUND)).isFalse();
  }
}
