package io.refloat.localcluster;

import java.util.List;
import java.util.Locale;

/** What a node does. */
public enum Role {
  CATALOG,
  FILE_NODE,
  COORDINATOR,
  SERVER,
  GATEWAY;

  /** The roles without which nothing is served. A gateway is only their client. */
  public static final List<Role> ESSENTIAL = List.of(CATALOG, FILE_NODE, COORDINATOR, SERVER);

  /** The word that {@code refloat run} and {@code refloat status} use. */
  public String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
