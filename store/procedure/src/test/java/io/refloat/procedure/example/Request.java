package io.refloat.procedure.example;

import io.refloat.procedure.ProcedureId;

/** What the theatre asks of the bank or the post, which do it once however often they are asked. */
record Request(Kind kind, ProcedureId booking) {
  enum Kind {
    CHARGE,
    REFUND,
    MAIL
  }
}
