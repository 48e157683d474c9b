package io.refloat.protocol.security;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.refloat.protocol.access.Level;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What one caller may do with tables, by the grants as they are when it is asked. Its role is a
 * ceiling, and grants do not bind an admin or a node. For any thread.
 */
public final class Rights {
  /** Of an admin or a node, and of anybody without TLS. */
  public static final Rights ALL = new Rights(null, () -> Grants.NONE, null);

  private final @Nullable CertificateHolder bound;
  private final Supplier<Grants> grants;
  private final @Nullable Denials denials;

  private Rights(
      @Nullable CertificateHolder bound, Supplier<Grants> grants, @Nullable Denials denials) {
    this.bound = bound;
    this.grants = grants;
    this.denials = denials;
  }

  /**
   * Those of a caller who has that certificate, or none.
   *
   * @param denials is told of what is {@linkplain #check checked} and not granted
   */
  public static Rights of(
      Optional<CertificateHolder> caller, Supplier<Grants> grants, @Nullable Denials denials) {
    return caller.isEmpty() || caller.get().role().includes(AccessRole.ADMIN)
        ? ALL
        : new Rights(caller.get(), grants, denials);
  }

  /** The caller, if grants bind it. */
  public Optional<CertificateHolder> tenant() {
    return Optional.ofNullable(bound);
  }

  public Grants grants() {
    return grants.get();
  }

  /** Whether it may be shown rows and keys of that table, or of {@link Grants#EVERY_TABLE}. */
  public boolean mayRead(String table) {
    return may(Level.READ, table);
  }

  /** Counts nothing. Until grants are enforced, only owning needs one. */
  public boolean may(Level level, String table) {
    if (bound == null) {
      return true;
    }
    Grants now = grants.get();
    return bound.role().includes(roleFor(level))
        && (!isNeeded(level, now) || now.give(bound.name(), level, table));
  }

  /** The same for a request, which is counted if no grant allows it. */
  public boolean check(Level level, String table) {
    if (bound == null) {
      return true;
    }
    if (!bound.role().includes(roleFor(level))) {
      return false;
    }
    Grants now = grants.get();
    if (now.give(bound.name(), level, table)) {
      return true;
    }
    boolean isRefused = isNeeded(level, now);
    if (denials != null) {
      denials.note(bound.name(), level, table, isRefused, now);
    }
    return !isRefused;
  }

  /** Throws {@code PERMISSION_DENIED} unless it passes the {@link #check}. */
  public void require(Level level, String table) {
    if (!check(level, table)) {
      throw Status.PERMISSION_DENIED.withDescription(whyNot(level, table)).asRuntimeException();
    }
  }

  /** Throws {@code PERMISSION_DENIED} unless it owns some table, or could create one. */
  public void requireOwningAny() {
    if (bound != null
        && !(bound.role().includes(roleFor(Level.OWN))
            && grants.get().of(bound.name()).stream().anyMatch(it -> it.getLevel() == Level.OWN))) {
      throw denial("needs the role admin for this, or a grant to own tables");
    }
  }

  /** For the caller, after a {@link #check} has failed. */
  public String whyNot(Level level, String table) {
    return bound != null && !bound.role().includes(roleFor(level))
        ? sentence("needs the role " + roleFor(level).label())
        : sentence(lackOf(level, table));
  }

  /** A refusal for another reason than a table, which is logged. It says what the caller lacks. */
  public StatusRuntimeException denial(String predicate) {
    if (denials != null && bound != null) {
      denials.noteOther(bound.name(), predicate);
    }
    return Status.PERMISSION_DENIED.withDescription(sentence(predicate)).asRuntimeException();
  }

  static String lackOf(Level level, String table) {
    return "has no grant to %s %s"
        .formatted(
            Grants.wordFor(level),
            table.equals(Grants.EVERY_TABLE) ? "every table" : "table '" + table + "'");
  }

  private String sentence(String predicate) {
    return "permission denied: " + bound + " " + predicate;
  }

  private static boolean isNeeded(Level level, Grants grants) {
    return level == Level.OWN || grants.areEnforced();
  }

  private static AccessRole roleFor(Level level) {
    return level == Level.READ ? AccessRole.READ_ONLY : AccessRole.READ_WRITE;
  }
}
