package io.refloat.protocol;

import com.google.protobuf.ByteString;
import io.refloat.protocol.admin.MapPage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/** A page of a shard map is packed once and sent to many, so it is worth compressing. */
public final class MapPages {
  private static final int BUFFER_BYTES = 8 << 10;

  private MapPages() {}

  public static ByteString pack(MapPage page) {
    ByteString.Output packed = ByteString.newOutput();
    var deflater = new Deflater(Deflater.BEST_SPEED);
    try (var out = new DeflaterOutputStream(packed, deflater, BUFFER_BYTES)) {
      page.writeTo(out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      deflater.end();
    }
    return packed.toByteString();
  }

  /** For a caller that accepts it. {@link #unpack} gives the same page back. */
  public static ByteString packInColumns(MapPage page) {
    return pack(
        MapPage.newBuilder()
            .setById(page.getById())
            .addAllServers(page.getServersList())
            .setColumns(MapColumns.encode(page.getShardsList(), !page.getById()))
            .build());
  }

  public static MapPage unpack(ByteString packed) {
    MapPage page = inflate(packed);
    return page.hasColumns() ? new UnpackedPage(page).toMessage() : page;
  }

  /** Like {@link #unpack}, for a reader of many shards. */
  public static UnpackedPage read(ByteString packed) {
    return new UnpackedPage(inflate(packed));
  }

  private static MapPage inflate(ByteString packed) {
    try (var in = new InflaterInputStream(packed.newInput())) {
      return MapPage.parseFrom(in.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException("a page of the shard map is damaged", e);
    }
  }
}
