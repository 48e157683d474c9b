package io.refloat.hbase.mapping;

import io.refloat.client.MissingFamilyException;
import io.refloat.client.RefloatException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.SocketTimeoutException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.apache.hadoop.hbase.DoNotRetryIOException;
import org.apache.hadoop.hbase.RegionTooBusyException;
import org.apache.hadoop.hbase.TableExistsException;
import org.apache.hadoop.hbase.TableName;
import org.apache.hadoop.hbase.TableNotEnabledException;
import org.apache.hadoop.hbase.TableNotFoundException;
import org.apache.hadoop.hbase.client.RowTooBigException;
import org.apache.hadoop.hbase.quotas.QuotaExceededException;
import org.apache.hadoop.hbase.regionserver.NoSuchColumnFamilyException;
import org.apache.hadoop.hbase.security.AccessDeniedException;

/** The exceptions that an HBase program expects. */
public final class Failures {
  private static final String NOT_SUPPORTED = "Refloat does not support ";

  private Failures() {}

  /** For a request that cannot be given HBase's answer. Nothing has been changed. */
  public static DoNotRetryIOException refusal(String what) {
    return new DoNotRetryIOException(NOT_SUPPORTED + what);
  }

  /** The same, from a method that may throw no IOException. */
  public static UnsupportedOperationException unsupported(String what) {
    return new UnsupportedOperationException(NOT_SUPPORTED + what);
  }

  /** Translates whatever a request about this table failed with, and keeps that as the cause. */
  public static IOException toHBase(Throwable wrapped, TableName table) {
    Throwable failure = unwrap(wrapped);
    if (failure instanceof IOException translated) {
      return translated;
    }
    if (failure instanceof InterruptedException) {
      return causedBy(failure, new InterruptedIOException("interrupted while waiting"));
    }
    return failure instanceof RefloatException ours
        ? translate(ours, table)
        : new DoNotRetryIOException(failure);
  }

  /** Takes off what futures put around a failure. */
  public static Throwable unwrap(Throwable failure) {
    boolean isWrapper =
        failure instanceof CompletionException || failure instanceof ExecutionException;
    return isWrapper && failure.getCause() != null ? unwrap(failure.getCause()) : failure;
  }

  private static IOException translate(RefloatException failure, TableName table) {
    String message = failure.getMessage();
    if (failure instanceof MissingFamilyException) {
      return causedBy(failure, new NoSuchColumnFamilyException(message));
    }
    if (failure.code() == RefloatException.Code.ABORTED && Thread.currentThread().isInterrupted()) {
      return causedBy(failure, new InterruptedIOException(message));
    }
    if (failure.effect() == RefloatException.Effect.UNKNOWN) {
      // Its retry was refused, but a program would take the refusal to mean that nothing happened.
      return causedBy(failure, new SocketTimeoutException(message));
    }
    return causedBy(
        failure,
        switch (failure.code()) {
          case NOT_FOUND -> new TableNotFoundException(table);
          case ALREADY_EXISTS -> new TableExistsException(table);
          case TABLE_DISABLED -> new TableNotEnabledException(table);
          case TIMED_OUT -> new SocketTimeoutException(message);
          case OVERLOADED -> new RegionTooBusyException(message);
          case STORAGE_FULL, PAUSED -> new QuotaExceededException(message);
          case ROW_TOO_LARGE -> new RowTooBigException(message);
          case PERMISSION_DENIED -> new AccessDeniedException(message);
          // The client has retried already.
          default -> new DoNotRetryIOException(message);
        });
  }

  private static IOException causedBy(Throwable cause, IOException failure) {
    failure.initCause(cause);
    return failure;
  }
}
