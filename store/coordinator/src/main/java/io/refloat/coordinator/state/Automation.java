package io.refloat.coordinator.state;

import java.util.Locale;

/** What the cluster does unasked. An operator can switch each off. */
public enum Automation {
  BALANCE,
  SPLIT,
  MERGE;

  public String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
