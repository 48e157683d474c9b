package io.refloat.client;

import io.refloat.protocol.access.Grant;
import io.refloat.protocol.access.Level;
import io.refloat.protocol.tenants.RulesEdit;

/**
 * The operations by which an admin says who may use which tables. A caller is the name in a
 * certificate, and a pattern is a table's name or the beginning of one and a star.
 *
 * <pre>{@code
 * admin.run(GrantChange.grant("team-a", Level.WRITE, "team-a.*"));
 * }</pre>
 */
public final class GrantChange {
  private GrantChange() {}

  /** Replaces that caller's grant for that pattern, if it has one. */
  public static OperationRequest grant(String caller, Level level, String pattern) {
    return OperationRequest.changeRules(
        RulesEdit.newBuilder().setGrant(of(caller, pattern).setLevel(level)));
  }

  /** A grant to own, by which it may also use backups in a folder or S3 prefix, and below it. */
  public static OperationRequest ownWithBackups(String caller, String pattern, String where) {
    return OperationRequest.changeRules(
        RulesEdit.newBuilder()
            .setGrant(of(caller, pattern).setLevel(Level.OWN).setBackupsIn(where)));
  }

  public static OperationRequest revoke(String caller, String pattern) {
    return OperationRequest.changeRules(RulesEdit.newBuilder().setRevoke(of(caller, pattern)));
  }

  /** Whether a read or write without a grant is refused, or only counted. */
  public static OperationRequest enforce(boolean isEnforced) {
    return OperationRequest.changeRules(RulesEdit.newBuilder().setEnforceGrants(isEnforced));
  }

  private static Grant.Builder of(String caller, String pattern) {
    return Grant.newBuilder().setCaller(caller).setPattern(pattern);
  }
}
