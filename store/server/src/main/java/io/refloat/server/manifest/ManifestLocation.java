package io.refloat.server.manifest;

import com.google.protobuf.ByteString;
import io.refloat.protocol.control.ManifestPlaceOrBuilder;
import io.refloat.storage.Locator;

/** Where in a server's folder a manifest lies. */
public record ManifestLocation(long file, Locator locator, long offset, int bytes) {
  public static ManifestLocation decode(ManifestPlaceOrBuilder place) {
    return new ManifestLocation(
        place.getFile(),
        Locator.fromBytes(place.getLocator().toByteArray()),
        place.getOffset(),
        place.getBytes());
  }

  public void encodeInto(io.refloat.protocol.control.ManifestPlace.Builder place) {
    place
        .setFile(file)
        .setLocator(ByteString.copyFrom(locator.toBytes()))
        .setOffset(offset)
        .setBytes(bytes);
  }
}
