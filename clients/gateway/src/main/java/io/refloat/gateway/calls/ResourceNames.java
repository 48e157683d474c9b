package io.refloat.gateway.calls;

import static io.refloat.gateway.calls.CallStatuses.failure;
import static io.refloat.gateway.calls.CallStatuses.invalid;
import static io.refloat.gateway.calls.CallStatuses.unimplemented;

import io.grpc.Status;
import io.refloat.protocol.Limits;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads names such as {@code projects/P/instances/I/tables/T}. A cluster has one set of tables.
 *
 * @param onlyInstance if absent, every project and instance names this cluster
 */
public record ResourceNames(Optional<String> onlyInstance) {
  private static final Pattern INSTANCE =
      Pattern.compile("projects/[^/]{1,256}/instances/[^/]{1,256}");
  private static final Pattern TABLE =
      Pattern.compile("(%s)/tables/([^/]{1,%d})".formatted(INSTANCE, Limits.MAX_NAME_LENGTH));

  private static final Pattern BACKUP =
      Pattern.compile(
          "(%s)/clusters/[^/]{1,256}/backups/([^/]{1,%d})"
              .formatted(INSTANCE, Limits.MAX_NAME_LENGTH));

  /** A backup's full name, and two parts of it. Any cluster's name stands for this one. */
  public record BackupName(String resource, String instance, String id) {}

  public BackupName backup(String resource) {
    Matcher parts = BACKUP.matcher(resource);
    if (!parts.matches()) {
      throw invalid(
          "a backup is named projects/P/instances/I/clusters/C/backups/B, not '" + resource + "'");
    }
    checkServed(parts.group(1), "");
    return new BackupName(resource, parts.group(1), parts.group(2));
  }

  /** Returns the table's own name. */
  public String table(String resource, String appProfile) {
    Matcher parts = TABLE.matcher(resource);
    if (!parts.matches()) {
      throw invalid("a table is named projects/P/instances/I/tables/T, not '" + resource + "'");
    }
    checkServed(parts.group(1), appProfile);
    return parts.group(2);
  }

  public String table(String resource) {
    return table(resource, "");
  }

  public void checkInstance(String resource, String appProfile) {
    if (!INSTANCE.matcher(resource).matches()) {
      throw invalid("an instance is named projects/P/instances/I, not '" + resource + "'");
    }
    checkServed(resource, appProfile);
  }

  private void checkServed(String instance, String appProfile) {
    if (!onlyInstance.orElse(instance).equals(instance)) {
      throw failure(Status.NOT_FOUND, "this gateway serves only " + onlyInstance.orElseThrow());
    }
    if (!appProfile.isEmpty() && !appProfile.equals("default")) {
      throw unimplemented("an app_profile_id other than 'default'");
    }
  }
}
