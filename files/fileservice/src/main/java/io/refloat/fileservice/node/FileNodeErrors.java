package io.refloat.fileservice.node;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.refloat.fileservice.segment.SegmentId;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.List;

/** The ways in which a file node says no. Callers tell them apart by their codes. */
final class FileNodeErrors {
  private FileNodeErrors() {}

  /** Addresses get used again, and a stranger's "missing" must not count as the holder's. */
  static void checkAddressee(String name, String addressee) {
    if (!name.equals(addressee)) {
      throw unavailable("this is file node " + name + ", not the one that the request names");
    }
  }

  static StatusRuntimeException tokenGone(SegmentId segment) {
    return refusal(Status.FAILED_PRECONDITION, "segment " + segment + " takes no more appends");
  }

  static StatusRuntimeException damaged(SegmentId segment, long offset) {
    return refusal(Status.DATA_LOSS, "segment " + segment + " has no valid frame at " + offset);
  }

  static StatusRuntimeException unreadable(SegmentId segment, long offset) {
    return refusal(Status.DATA_LOSS, "segment " + segment + " has a bad sector at " + offset);
  }

  /** Only once the node's own copy has been found wanting. */
  static StatusRuntimeException noSource(SegmentId segment, List<String> failures) {
    return refusal(Status.DATA_LOSS, "no source can supply segment " + segment + ": " + failures);
  }

  static StatusRuntimeException unavailable(String why) {
    return refusal(Status.UNAVAILABLE, why);
  }

  static StatusRuntimeException noRoom() {
    return refusal(Status.RESOURCE_EXHAUSTED, "the disk is full");
  }

  static StatusRuntimeException diskFailed(IOException failure) {
    return switch (failure) {
      case NoSuchFileException _ -> refusal(Status.NOT_FOUND, "no such copy");
      case FileAlreadyExistsException _ -> refusal(Status.ALREADY_EXISTS, "the copy exists");
      default -> unavailable("the disk failed: " + failure);
    };
  }

  private static StatusRuntimeException refusal(Status status, String why) {
    return status.withDescription(why).asRuntimeException();
  }
}
