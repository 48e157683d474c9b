package io.refloat.protocol.security;

import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** What a certificate allows. Each role may do all that those before it may. */
public enum AccessRole {
  /** Sees metrics, status and operations, but no rows. */
  MONITOR,
  READ_ONLY,
  READ_WRITE,
  /** Needs no grant, submits and cancels any operation, and replaces members of the catalog. */
  ADMIN,
  /** Also touches shared storage, joins the cluster, and sends commands to servers. */
  NODE;

  private static final List<AccessRole> ALL = List.of(values());

  private final String label = name().toLowerCase(Locale.ROOT).replace('_', '-');

  /** As it is typed and shown. */
  public String label() {
    return label;
  }

  public static Optional<AccessRole> labelled(String label) {
    for (AccessRole role : ALL) {
      if (role.label.equals(label)) {
        return Optional.of(role);
      }
    }
    return Optional.empty();
  }

  /**
   * The organisational unit in the subject of a certificate with this role. It has a prefix because
   * a company's own authority may well have issued {@code OU=admin} for other purposes.
   */
  public String unit() {
    return "refloat-" + label();
  }

  public boolean includes(AccessRole other) {
    return compareTo(other) >= 0;
  }
}
