package io.refloat.protocol.security;

import java.util.Locale;

/** What a certificate allows. Each role may do all that those before it may. */
public enum AccessRole {
  /** Sees metrics, status and operations, but no rows. */
  MONITOR,
  READ_ONLY,
  READ_WRITE,
  /** Also submits and cancels operations, and replaces members of the catalog. */
  ADMIN,
  /** Also touches shared storage, joins the cluster, and sends commands to servers. */
  NODE;

  /** As it is typed and shown. */
  public String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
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
