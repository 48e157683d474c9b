package io.refloat.protocol.probes;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.SettableFuture;
import io.refloat.environment.Environment;
import io.refloat.protocol.Address;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Looks names up in the background, and keeps the last answer meanwhile and through an outage of
 * the name service, which must not make nodes seem silent.
 */
final class ResolvedAddresses {
  /** As long as the JVM keeps an answer. */
  private static final Duration FRESH = Duration.ofSeconds(30);

  private static final int MOST_KEPT = 50_000;

  private final LoadingCache<Address, CompletableFuture<InetSocketAddress>> known;

  ResolvedAddresses(Environment environment) {
    known =
        CacheBuilder.newBuilder()
            .maximumSize(MOST_KEPT)
            .refreshAfterWrite(FRESH)
            .build(new LookUp(environment));
  }

  /** Never blocks. Runs {@code use} now or later, unless the name means nothing. */
  void resolve(Address address, Consumer<InetSocketAddress> use) {
    known
        .getUnchecked(address)
        .thenAccept(
            found -> {
              if (!found.isUnresolved()) {
                use.accept(found);
              }
            });
  }

  private static final class LookUp
      extends CacheLoader<Address, CompletableFuture<InetSocketAddress>> {
    private final Environment environment;

    LookUp(Environment environment) {
      this.environment = environment;
    }

    @Override
    public CompletableFuture<InetSocketAddress> load(Address address) {
      return CompletableFuture.supplyAsync(
          () -> new InetSocketAddress(address.host(), address.port()),
          work -> environment.start("look-up", work));
    }

    @Override
    public ListenableFuture<CompletableFuture<InetSocketAddress>> reload(
        Address address, CompletableFuture<InetSocketAddress> last) {
      SettableFuture<CompletableFuture<InetSocketAddress>> kept = SettableFuture.create();
      CompletableFuture<InetSocketAddress> next = load(address);
      next.thenAccept(found -> kept.set(found.isUnresolved() ? last : next));
      return kept;
    }
  }
}
