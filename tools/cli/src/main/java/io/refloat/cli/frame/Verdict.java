package io.refloat.cli.frame;

import com.google.common.base.Throwables;
import io.refloat.client.RefloatException;
import io.refloat.client.RefloatException.Effect;
import java.util.Locale;

/**
 * What a script can act on in a failure. Its effect is unknown unless it is certain that the
 * command changed nothing, and never will.
 */
public record Verdict(String code, Effect effect) {
  /** The arguments or the input are at fault, or a confirmation is missing. */
  public static final Verdict INVALID = new Verdict("invalid", Effect.NONE);

  /** Nothing was asked of the cluster, since it could not be reached. */
  public static final Verdict UNAVAILABLE = new Verdict("unavailable", Effect.NONE);

  public static final Verdict CONDITION_NOT_MET = new Verdict("condition_not_met", Effect.NONE);
  public static final Verdict ROLLED_BACK = new Verdict("rolled_back", Effect.NONE);

  static final Verdict OTHER = new Verdict("failed", Effect.UNKNOWN);

  /** That of the first in the chain of causes which has one. */
  public static Verdict of(Throwable failure) {
    for (Throwable link : Throwables.getCausalChain(failure)) {
      if (link instanceof CommandFailure known && known.verdict().isPresent()) {
        return known.verdict().get();
      }
      if (link instanceof RefloatException told) {
        return new Verdict(word(told.code()), told.effect());
      }
    }
    return OTHER;
  }

  /** For a failure that follows requests which have taken effect. */
  public Verdict afterChanges() {
    return new Verdict(code, Effect.UNKNOWN);
  }

  static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
