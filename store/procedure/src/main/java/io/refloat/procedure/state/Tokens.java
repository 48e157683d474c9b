package io.refloat.procedure.state;

import io.refloat.procedure.ProcedureId;
import io.refloat.procedure.Token;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;

/** Which procedure each token names. One that outlives its outcome is kept in a smaller form. */
final class Tokens {
  /** Those whose outcomes are forgotten, the oldest first. */
  final SequencedMap<Token.Digest, Use> retired = new LinkedHashMap<>();

  private final Map<String, Use> recent = new HashMap<>();

  /** {@code endedAt} is on the ledger's clock, and matters only once the token is retired. */
  record Use(long procedure, long fingerprint, long endedAt) {}

  /**
   * The procedure that was submitted with this token's name.
   *
   * @throws IllegalArgumentException if that was for another request
   */
  Optional<ProcedureId> find(Token token) {
    Use use = recent.get(token.name());
    if (use == null && !retired.isEmpty() && !token.isNone()) {
      use = retired.get(token.digest());
    }
    if (use == null) {
      return Optional.empty();
    }
    if (!token.repeats(use.fingerprint())) {
      throw new IllegalArgumentException(
          "the token has been used for a different request, which became operation "
              + use.procedure()
              + "; each request needs a token of its own");
    }
    return Optional.of(new ProcedureId(use.procedure()));
  }

  int size() {
    return recent.size() + retired.size();
  }

  /** A writer with a shorter retention than ours may have used the token again. */
  void add(Token token, ProcedureId id) {
    if (!token.isNone()) {
      recent.merge(
          token.name(),
          new Use(id.value(), token.fingerprint(), EngineState.NEVER),
          (known, next) -> known.procedure() > next.procedure() ? known : next);
    }
  }

  /** Outcomes must be retired in the order in which they ended. */
  void retire(ProcedureOutcome outcome) {
    Token token = outcome.token();
    long id = outcome.ended().id().value();
    if (recent.remove(token.name(), new Use(id, token.fingerprint(), EngineState.NEVER))) {
      retired.putLast(token.digest(), new Use(id, token.fingerprint(), outcome.endedAt()));
    }
  }

  void forgetEndedBefore(long oldest) {
    while (!retired.isEmpty() && retired.firstEntry().getValue().endedAt() < oldest) {
      retired.pollFirstEntry();
    }
  }
}
