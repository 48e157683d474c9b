package io.refloat.hdfs.names;

import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import java.io.FileNotFoundException;
import java.io.IOException;
import org.apache.hadoop.fs.ChecksumException;
import org.apache.hadoop.ipc.RemoteException;

/** Some calls to Hadoop's client, whose failures are to be told in the contract's terms. */
public interface HdfsCall<T> {
  T run() throws IOException, InterruptedException;

  /** Whatever {@code call} does not itself make sense of is "cannot tell", and never "absent". */
  static <T> T about(Object subject, HdfsCall<T> call) {
    try {
      return call.run();
    } catch (IOException e) {
      throw failure(subject, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new StorageException(Reason.UNAVAILABLE, subject + ": interrupted", e);
    }
  }

  static StorageException failure(Object subject, Throwable cause) {
    Reason reason = cause instanceof ChecksumException ? Reason.CORRUPT : Reason.UNAVAILABLE;
    // The message of a remote failure goes on with the NameNode's stack.
    String summary = cause.toString().lines().findFirst().orElse("");
    return new StorageException(reason, subject + " on HDFS: " + summary, cause);
  }

  /** Whether the NameNode said that a path does not exist. The client unwraps only some of them. */
  static boolean isAbsence(IOException failure) {
    return failure instanceof FileNotFoundException
        || (failure instanceof RemoteException remote
            && FileNotFoundException.class.getName().equals(remote.getClassName()));
  }
}
