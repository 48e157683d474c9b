package io.refloat.storage;

import java.util.Collections;
import java.util.Set;
import java.util.TreeSet;

/**
 * What an operator has agreed to go on without, at the moment of the order.
 *
 * @param silentNodes the {@link SharedStorage#silentNodes} of that moment
 * @param writersAreOff the operator's word that the writers of the logs no longer run
 */
public record LossConsent(Set<String> silentNodes, boolean writersAreOff) {
  public LossConsent {
    silentNodes = Collections.unmodifiableSet(new TreeSet<>(silentNodes));
  }
}
