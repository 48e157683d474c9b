package io.refloat.backup;

import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import java.io.IOException;
import java.nio.file.FileSystemException;

/**
 * A backup is missing, unfinished or damaged, or something else is wrong that no retry can mend.
 */
public final class BackupException extends RuntimeException {
  public static final String NO_CONDITIONAL_WRITES =
      "that place does not keep an object from being overwritten (If-None-Match), so a late"
          + " coordinator could ruin a backup there; upgrade its server, or use a folder";

  public BackupException(String message) {
    super(message);
  }

  public BackupException(String message, Throwable cause) {
    super(message, cause);
  }

  /** Whether another try, perhaps by another server, may succeed. */
  public static boolean mayPass(Exception failure) {
    return switch (failure) {
      // The JDK has a class for each lasting refusal, and none for ESTALE, EIO or ETIMEDOUT.
      case FileSystemException it -> it.getClass() == FileSystemException.class;
      case IOException _ -> true;
      case StorageException it ->
          it.reason() == Reason.UNAVAILABLE || it.reason() == Reason.ALREADY_EXISTS;
      default -> false;
    };
  }

  /** For an operator. The file system's exceptions give their reason only in their names. */
  public static String describe(Exception failure) {
    return failure instanceof BackupException || failure instanceof StorageException
        ? String.valueOf(failure.getMessage())
        : failure.getClass().getSimpleName() + ": " + failure.getMessage();
  }
}
