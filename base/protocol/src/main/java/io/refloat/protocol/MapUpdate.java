package io.refloat.protocol;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.refloat.protocol.admin.WatchMapReply;
import io.refloat.protocol.admin.WatchMapRequest;
import io.refloat.protocol.table.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * News of a table's shard map, with all of its pages.
 *
 * @param schema empty if there was no news
 * @param whole otherwise each shard in the pages replaces those that it overlaps
 * @param pages for {@link MapPages#unpack}, to be applied in order
 * @param hintNumber not 0 if the pages are only a hint of heirs, which no version shows yet
 */
public record MapUpdate(
    TableSchema schema, long version, boolean whole, List<ByteString> pages, long hintNumber) {
  public MapUpdate(TableSchema schema, long version, boolean whole, List<ByteString> pages) {
    this(schema, version, whole, pages, 0);
  }

  /** Asks with {@code call}, again for each further page. */
  public static CompletableFuture<MapUpdate> fetch(
      WatchMapRequest request, Function<WatchMapRequest, CompletableFuture<WatchMapReply>> call) {
    return fetch(request, call, new ArrayList<>());
  }

  private static CompletableFuture<MapUpdate> fetch(
      WatchMapRequest request,
      Function<WatchMapRequest, CompletableFuture<WatchMapReply>> call,
      List<ByteString> pages) {
    return call.apply(request)
        .thenCompose(
            reply -> {
              if (!reply.getContinues()) {
                pages.clear();
              }
              pages.addAll(reply.getPagesList());
              return reply.hasRest()
                  ? fetch(request.toBuilder().setFrom(reply.getRest()).build(), call, pages)
                  : completedFuture(
                      new MapUpdate(
                          reply.getSchema(),
                          reply.getVersion(),
                          reply.getWhole(),
                          pages,
                          reply.getHintNumber()));
            });
  }
}
