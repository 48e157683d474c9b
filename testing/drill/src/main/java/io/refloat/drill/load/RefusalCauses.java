package io.refloat.drill.load;

import com.google.common.base.CharMatcher;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.refloat.client.RefloatException;
import java.util.SortedMap;
import java.util.TreeMap;

/** Counts refusals by what they said, which a call's record has no room for. Thread-safe. */
final class RefusalCauses {
  private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');

  /** A message may name a table or a row. */
  private static final int MOST_KINDS = 32;

  private final Multiset<String> causes = ConcurrentHashMultiset.create();

  void add(RefloatException refusal) {
    String cause = DIGIT.collapseFrom(String.valueOf(refusal.getMessage()), 'N');
    boolean fits = causes.contains(cause) || causes.elementSet().size() < MOST_KINDS;
    causes.add(fits ? cause : "other");
  }

  SortedMap<String, Integer> counts() {
    var counts = new TreeMap<String, Integer>();
    causes.forEachEntry(counts::put);
    return counts;
  }
}
