package io.refloat.fileservice.client;

import io.refloat.fuzz.FuzzTarget;
import io.refloat.fuzz.Samples;
import io.refloat.protocol.files.EntryReply;
import io.refloat.storage.Locator;
import io.refloat.storage.StoragePath;
import java.util.List;

/** The input as a locator, and as the content of one that was issued for the name. */
public final class LocatorFuzz implements FuzzTarget {
  private static final StoragePath PATH = new StoragePath("fuzz/file");

  @Override
  public void decode(byte[] input) {
    for (Locator locator : List.of(Locator.fromBytes(input), Locator.issue(PATH, input))) {
      var _ = List.of(Locators.file(PATH, locator), Locators.log(PATH, locator));
    }
  }

  @Override
  public List<byte[]> seeds() {
    return Samples.of(EntryReply.getDefaultInstance());
  }
}
