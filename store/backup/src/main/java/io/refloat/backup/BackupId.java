package io.refloat.backup;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One attempt at a backup, and the keys of what it stores.
 *
 * @param attempt differs for each operation of each cluster, so that no two write the same key
 */
public record BackupId(String name, String attempt) {
  static final String BACKUPS = "backups/";
  static final String FILES = "files/";

  private static final String NAME = "\\w[\\w.-]*+";
  private static final String ATTEMPT = "[0-9a-f]{32}";
  private static final Pattern OWN = Pattern.compile(NAME + "/" + ATTEMPT);
  private static final Pattern HEADER =
      Pattern.compile(BACKUPS + "(" + NAME + ")/(" + ATTEMPT + ")\\.header");
  private static final Pattern FILE =
      Pattern.compile(
          FILES + ATTEMPT + "/[0-9a-f]{64}(" + Pattern.quote(ObjectChecksum.BY_PIECES) + ")?");

  public BackupId {
    if (!OWN.matcher(name + "/" + attempt).matches()) {
      throw new IllegalArgumentException("not a valid name and attempt of a backup");
    }
  }

  static Optional<BackupId> ofHeader(String key) {
    Matcher header = HEADER.matcher(key);
    return header.matches()
        ? Optional.of(new BackupId(header.group(1), header.group(2)))
        : Optional.empty();
  }

  static boolean isFile(String key) {
    return FILE.matcher(key).matches();
  }

  /** Whatever else somebody has put in the repository is never deleted. */
  static boolean isFileOrDraft(String key) {
    return FILE.matcher(key).lookingAt();
  }

  String headerKey() {
    return folder() + attempt + ".header";
  }

  String manifestKey() {
    return folder() + attempt + ".manifest";
  }

  String fileKey(String fingerprint) {
    return FILES + attempt + "/" + fingerprint;
  }

  String folder() {
    return BACKUPS + name + "/";
  }
}
