package io.refloat.backup;

import io.refloat.environment.AddOns;
import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where backups are kept: a folder's absolute path, or {@code s3://BUCKET/PREFIX}. It goes into the
 * procedure log, so it has no room for credentials.
 */
public record BackupLocation(String text) {
  private static final int MAX_LENGTH = 512;
  private static final Pattern S3 =
      Pattern.compile("s3://([a-z0-9][a-z0-9.-]{2,62})((?:/[^/?#@\\p{Cntrl}]+)*)/?");

  public BackupLocation {
    // The message leaves the text out, which may have a secret in it.
    if (text.length() > MAX_LENGTH
        || text.chars().anyMatch(Character::isISOControl)
        || !(text.startsWith("/") || S3.matcher(text).matches())) {
      throw new IllegalArgumentException(
          "a place for backups is a folder's absolute path or s3://BUCKET/PREFIX, with no"
              + " credentials and at most "
              + MAX_LENGTH
              + " characters");
    }
  }

  /** As a person gives it, for whom a folder may be relative to the working directory. */
  public static BackupLocation parse(String typed) {
    boolean isFolder = !typed.isEmpty() && !typed.contains(":/");
    return new BackupLocation(isFolder ? Path.of(typed).toAbsolutePath().toString() : typed);
  }

  /** In a source tree, builds the add-on that this place needs, which a node cannot do itself. */
  public BackupLocation withAddOnBuilt() {
    if (isInS3()) {
      AddOns.jars("s3");
    }
    return this;
  }

  /** Whether it is {@code other} or lies below it, by their names. None with {@code ..} does. */
  public boolean isWithin(BackupLocation other) {
    String own = text + "/";
    return !own.contains("/../")
        && own.startsWith(other.text.endsWith("/") ? other.text : other.text + "/");
  }

  public boolean isInS3() {
    return S3.matcher(text).matches();
  }

  /** The caller closes the result. */
  public BackupRepository open() throws IOException {
    Matcher s3 = S3.matcher(text);
    if (!s3.matches()) {
      return new BackupRepository(new FolderStore(Path.of(text).normalize()));
    }
    String prefix = (s3.group(2) + "/").substring(1);
    return new BackupRepository(AddOns.load("s3", S3Plugin.class).open(s3.group(1), prefix));
  }

  @Override
  public String toString() {
    return text;
  }
}
