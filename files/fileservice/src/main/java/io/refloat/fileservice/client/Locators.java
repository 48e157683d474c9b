package io.refloat.fileservice.client;

import com.google.protobuf.InvalidProtocolBufferException;
import io.refloat.protocol.files.EntryReply;
import io.refloat.protocol.files.Log;
import io.refloat.protocol.files.Segment;
import io.refloat.storage.Locator;
import io.refloat.storage.StoragePath;
import java.util.Optional;

/**
 * A locator is what the catalog once answered for a name, cut down to one segment. It cannot lead
 * to wrong bytes: a segment's id is never used again, and is part of every frame's checksum.
 */
final class Locators {
  private Locators() {}

  static Locator ofFile(StoragePath path, Segment file) {
    return Locator.issue(path, EntryReply.newBuilder().setFile(file).build().toByteArray());
  }

  /** For one segment of a log that is fenced and all sealed. */
  static Locator ofSpan(StoragePath path, Log log, Segment segment) {
    var part = Log.newBuilder().setId(log.getId()).setFirst(log.getFirst()).addSegments(segment);
    return Locator.issue(path, EntryReply.newBuilder().setLog(part).build().toByteArray());
  }

  static Optional<Segment> file(StoragePath path, Locator locator) {
    return parse(path, locator).filter(EntryReply::hasFile).map(EntryReply::getFile);
  }

  /** It lacks the log's other segments, so it does not say that it is fenced. */
  static Optional<Log> log(StoragePath path, Locator locator) {
    return parse(path, locator).filter(EntryReply::hasLog).map(EntryReply::getLog);
  }

  private static Optional<EntryReply> parse(StoragePath path, Locator locator) {
    try {
      byte[] content = locator.contentFor(path).orElse(null);
      return content == null ? Optional.empty() : Optional.of(EntryReply.parseFrom(content));
    } catch (InvalidProtocolBufferException e) {
      return Optional.empty(); // another kind of storage issued it
    }
  }
}
