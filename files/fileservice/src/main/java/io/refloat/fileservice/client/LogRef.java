package io.refloat.fileservice.client;

import io.refloat.protocol.files.Id;
import io.refloat.storage.StoragePath;

/** One log, as opposed to any later one of the same name. */
record LogRef(StoragePath path, Id id) {
  @Override
  public String toString() {
    return "log " + path;
  }
}
