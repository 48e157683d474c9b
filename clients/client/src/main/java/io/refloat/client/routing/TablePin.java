package io.refloat.client.routing;

import com.google.protobuf.Message;
import io.refloat.protocol.RowTransport.Pin;
import io.refloat.protocol.data.Got;
import io.refloat.protocol.data.Outcome;
import io.refloat.protocol.data.Refusal;
import io.refloat.protocol.data.ScanReply;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The table and families to which the requests of one piece of work keep. They are taken from its
 * first answer, since this client's map may still show a table that was dropped before it began.
 *
 * <p>Requests that are sent before that answer all carry one guess, so that none can reach later
 * families than another. Safe to use from any thread.
 */
final class TablePin {
  /** How the table that a map shows stands to the pinned one. */
  enum Fit {
    ALLOWED,
    MAP_IS_OLDER,
    TABLE_IS_GONE
  }

  /** Of an answer. */
  enum Verdict {
    ACCEPTED,
    /** It comes from another table than an earlier one did. */
    OTHER_TABLE,
    /** A read has found other families than the work has learned since, and must be sent again. */
    OTHER_FAMILIES
  }

  /** The latest that any of the client's work has heard of, by the id of the table. */
  private final Map<Long, KnownFamilies> latest;

  private volatile long tableId;
  private volatile KnownFamilies families = KnownFamilies.unnamed(0, 0);
  private volatile boolean isAnswered;
  private volatile Predicate<String> needed = family -> true;

  // Guarded by this.
  private boolean isGuessRefuted;
  private int guessesInFlight;
  private boolean guessMayHaveApplied;

  /** With 0, any table will do until one has answered. */
  TablePin(long tableId, Map<Long, KnownFamilies> latest) {
    this.tableId = tableId;
    this.latest = latest;
  }

  TablePin(Pin begun, Map<Long, KnownFamilies> latest) {
    this(begun.tableId(), latest);
    families = KnownFamilies.of(begun);
    isAnswered = true;
  }

  Optional<Pin> settled() {
    return isAnswered
        ? Optional.of(new Pin(tableId, families.token(), families.ids()))
        : Optional.empty();
  }

  void needOnly(Predicate<String> needed) {
    this.needed = needed;
  }

  /** Ids rise. */
  Fit fit(long table) {
    long pinned = tableId;
    if (pinned == 0 || pinned == table) {
      return Fit.ALLOWED;
    }
    return pinned > table ? Fit.MAP_IS_OLDER : Fit.TABLE_IS_GONE;
  }

  /** What an attempt is sent with. It must then be {@link #ended}. */
  KnownFamilies familiesFor(Attempt attempt) {
    return isAnswered ? families : guessFor(attempt);
  }

  /**
   * Whether it was answered, refused or lost. An answer is first {@linkplain #judge judged}.
   *
   * @param isInDoubt this attempt, or another of its request that has ended, may have been applied
   */
  void ended(Attempt attempt, boolean isInDoubt) {
    if (!isAnswered) {
      synchronized (this) {
        guessMayHaveApplied |=
            attempt.isGuess && isInDoubt && attempt.request.kind == RequestKind.WRITE;
        uncount(attempt);
      }
    }
  }

  /** Takes in an answer. Of two first ones at once, the second is judged by the first. */
  Verdict judge(Attempt attempt, Message answer) {
    if (isAnswered) {
      return verdictOn(attempt, answer);
    }
    synchronized (this) {
      Verdict verdict = verdictOn(attempt, answer);
      if (verdict == Verdict.ACCEPTED && !isAnswered) {
        pinTo(attempt.tableId(), answer);
      }
      return verdict;
    }
  }

  private Verdict verdictOn(Attempt attempt, Message answer) {
    if (isOvertaken(attempt, answer)) {
      return Verdict.OTHER_FAMILIES;
    }
    return fit(attempt.tableId()) == Fit.ALLOWED ? Verdict.ACCEPTED : Verdict.OTHER_TABLE;
  }

  private boolean isOvertaken(Attempt attempt, Message answer) {
    KnownFamilies known = families;
    return attempt.familySet == 0
        && !(answer instanceof Outcome)
        && known.table() == attempt.tableId()
        && known.token() != 0
        && (known.token() != familySetIn(answer) || known.hasLostAny());
  }

  /** Takes in a {@code FAMILIES_CHANGED}, and says whether the next attempt will know more. */
  synchronized boolean learn(Attempt refused, Refusal refusal) {
    uncount(refused);
    if (refusal.hasFamilies()) { // only one refusal of a call has them
      share(KnownFamilies.of(refused.tableId(), refusal.getFamilies()));
    }
    KnownFamilies news = latest.get(refused.tableId());
    if (news != null && news.isNewerThan(families)) {
      // An answer that is still on its way may come from a family that has gone since.
      isGuessRefuted = guessesInFlight > 0 && !news.hasAllOf(families);
      if (isAnswered || guessMayHaveApplied) {
        families = families.followedBy(news, needed);
      } else if (!isGuessRefuted) {
        families = news;
      }
    }
    return families.token() != refused.familySet;
  }

  private synchronized KnownFamilies guessFor(Attempt attempt) {
    long table = attempt.tableId();
    if (!isAnswered && families.table() != table) {
      families = latest.getOrDefault(table, KnownFamilies.unnamed(table, 0));
      guessMayHaveApplied = false;
    }
    attempt.isGuess = !isGuessRefuted;
    guessesInFlight += attempt.isGuess ? 1 : 0;
    return families;
  }

  private synchronized void uncount(Attempt attempt) {
    guessesInFlight -= attempt.isGuess ? 1 : 0;
    attempt.isGuess = false;
  }

  private void pinTo(long table, Message answer) {
    if (answer instanceof ScanReply page && page.hasFamilies()) {
      families = KnownFamilies.of(table, page.getFamilies());
      share(families);
    } else if (families.table() != table || families.token() == 0) {
      families = KnownFamilies.unnamed(table, familySetIn(answer));
    }
    tableId = table;
    isAnswered = true;
  }

  private void share(KnownFamilies news) {
    latest.merge(news.table(), news, (known, told) -> told.isNewerThan(known) ? told : known);
  }

  private static long familySetIn(Message answer) {
    if (answer instanceof Outcome outcome) {
      return outcome.getFamilySet();
    }
    return answer instanceof Got got ? got.getFamilySet() : ((ScanReply) answer).getFamilySet();
  }
}
