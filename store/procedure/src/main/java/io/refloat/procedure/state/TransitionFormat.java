package io.refloat.procedure.state;

import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.Token;
import io.refloat.procedure.state.Transition.Aborted;
import io.refloat.procedure.state.Transition.Acted;
import io.refloat.procedure.state.Transition.Advanced;
import io.refloat.procedure.state.Transition.Attributed;
import io.refloat.procedure.state.Transition.Ended;
import io.refloat.procedure.state.Transition.Faulted;
import io.refloat.procedure.state.Transition.Remembered;
import io.refloat.procedure.state.Transition.Started;
import io.refloat.procedure.state.Transition.Submitted;
import io.refloat.procedure.state.Transition.Timed;

/** A transition is a tag and then its fields. A tag's layout never changes: add another tag. */
final class TransitionFormat {
  /** Not a transition, but one of the application's changes. */
  static final int CHANGE = 1;

  private static final int STARTED = 3;
  private static final int REMEMBERED = 4;
  private static final int ACTED = 5;
  private static final int ADVANCED = 6;
  private static final int ABORTED = 7;
  private static final int FAULTED = 8;
  private static final int ENDED = 9;
  private static final int ATTRIBUTED = 10;
  private static final int SUBMITTED = 11;
  private static final int TIMED = 12;

  // The flags of a submission.
  private static final int URGENT = 1;
  private static final int DUE = 2;
  private static final int ATTENDED = 4;

  private TransitionFormat() {}

  static void write(Transition transition, RecordEncoder out) {
    switch (transition) {
      case Submitted submitted -> writeSubmitted(submitted, out.int8(SUBMITTED));
      case Attributed(var id, var submitter) -> out.int8(ATTRIBUTED).id(id).text(submitter);
      case Started(var id, var locks) -> out.int8(STARTED).id(id).locks(locks);
      case Remembered(var id, var value) -> out.int8(REMEMBERED).id(id).bytes(value);
      case Acted(var id, var joining) -> out.int8(ACTED).id(id).flag(joining);
      case Timed(var id, long since) -> out.int8(TIMED).id(id).int64(since);
      case Advanced(var id) -> out.int8(ADVANCED).id(id);
      case Aborted(var id, var reason) -> out.int8(ABORTED).id(id).text(reason);
      case Faulted(var id, var reason) -> out.int8(FAULTED).id(id).text(reason);
      case Ended ended -> writeEnded(ended, out.int8(ENDED));
    }
  }

  static Transition read(int tag, RecordDecoder in) {
    return switch (tag) {
      case SUBMITTED -> readSubmitted(in);
      case ATTRIBUTED -> new Attributed(in.id(), in.text());
      case STARTED -> new Started(in.id(), in.locks());
      case REMEMBERED -> new Remembered(in.id(), in.bytes());
      case ACTED -> new Acted(in.id(), in.flag());
      case TIMED -> new Timed(in.id(), in.int64());
      case ADVANCED -> new Advanced(in.id());
      case ABORTED -> new Aborted(in.id(), in.text());
      case FAULTED -> new Faulted(in.id(), in.text());
      case ENDED -> readEnded(in);
      default -> throw new IllegalArgumentException("tag " + tag + " is from a newer version");
    };
  }

  static void writeSubmitted(Submitted submitted, RecordEncoder out) {
    out.id(submitted.id()).id(submitted.parent()).token(submitted.token()).bytes(submitted.value());
    boolean isDue = submitted.dueMicros() != 0;
    out.int8(
            (submitted.urgent() ? URGENT : 0)
                | (isDue ? DUE : 0)
                | (submitted.attended() ? ATTENDED : 0))
        .int64(submitted.deadline());
    if (isDue) {
      out.int64(submitted.dueMicros());
    }
    out.int64(submitted.wallMicros());
  }

  static Submitted readSubmitted(RecordDecoder in) {
    ProcedureId id = in.id();
    ProcedureId parent = in.optionalId();
    Token token = in.token();
    byte[] value = in.bytes();
    int flags = in.int8();
    return new Submitted(
        id,
        parent,
        token,
        value,
        (flags & URGENT) != 0,
        in.int64(),
        (flags & DUE) != 0 ? in.int64() : 0,
        (flags & ATTENDED) != 0,
        in.int64());
  }

  static void writeEnded(Ended ended, RecordEncoder out) {
    out.id(ended.id()).text(ended.kind()).text(ended.description()).int64(ended.wallMicros());
  }

  static Ended readEnded(RecordDecoder in) {
    return new Ended(in.id(), in.text(), in.text(), in.int64());
  }
}
