package io.refloat.backup;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * One attempt at a backup, and the keys of what it stores.
 *
 * @param attempt differs for each operation of each cluster, so that no two write the same key
 */
public record BackupId(String name, String attempt) {
  static final String BACKUPS = "backups/";
  static final String INDEX = "index/";
  static final String FILES = "files/";

  private static final String NAME = "\\w[\\w.-]*";
  private static final String ATTEMPT = "[0-9a-f]{32}";
  private static final Pattern OWN = Pattern.compile(NAME + "/" + ATTEMPT);
  private static final Pattern HEADER_OR_MANIFEST =
      Pattern.compile(BACKUPS + "(" + NAME + ")/(" + ATTEMPT + ")\\.(header|manifest)");
  private static final Pattern INDEX_ENTRY =
      Pattern.compile(INDEX + "(" + NAME + ")\\.(" + ATTEMPT + ")");
  private static final Pattern FILE =
      Pattern.compile(
          FILES + ATTEMPT + "/[0-9a-f]{64}(" + Pattern.quote(ObjectChecksum.BY_PIECES) + ")?");

  public BackupId {
    if (!OWN.matcher(name + "/" + attempt).matches()) {
      throw new IllegalArgumentException("not a valid name and attempt of a backup");
    }
  }

  /** The attempt whose header, manifest or entry in the index this is. */
  static Optional<BackupId> of(String key) {
    return Stream.of(HEADER_OR_MANIFEST, INDEX_ENTRY)
        .map(it -> it.matcher(key))
        .filter(Matcher::matches)
        .findFirst()
        .map(it -> new BackupId(it.group(1), it.group(2)));
  }

  /** The inverse of {@link #asBase}. */
  static Optional<BackupId> ofBase(String text) {
    return Optional.of(text)
        .filter(it -> OWN.matcher(it).matches())
        .map(
            it ->
                new BackupId(it.substring(0, it.indexOf('/')), it.substring(it.indexOf('/') + 1)));
  }

  /** As a later backup's header names it. */
  String asBase() {
    return name + "/" + attempt;
  }

  static boolean isFile(String key) {
    return FILE.matcher(key).matches();
  }

  /** Whatever else somebody has put in the repository is never deleted. */
  static boolean isFileOrDraft(String key) {
    return FILE.matcher(key).lookingAt();
  }

  /** The attempt that wrote a file or its draft. */
  static String writerOf(String fileKey) {
    return fileKey.substring(FILES.length(), fileKey.indexOf('/', FILES.length()));
  }

  String headerKey() {
    return folder() + attempt + ".header";
  }

  String manifestKey() {
    return folder() + attempt + ".manifest";
  }

  /**
   * An empty object, which says that a schedule's table was dropped after this backup, and has not
   * returned.
   */
  String droppedKey() {
    return folder() + attempt + ".dropped";
  }

  String indexKey() {
    return INDEX + name + "." + attempt;
  }

  String fileKey(String fingerprint) {
    return FILES + attempt + "/" + fingerprint;
  }

  String folder() {
    return BACKUPS + name + "/";
  }
}
