package io.refloat.protocol.probes;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.SettableFuture;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.refloat.protocol.Address;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Looks names up in the background, and keeps the last answer meanwhile and through an outage of
 * the name service, which must not make nodes seem silent.
 *
 * <p>A look-up can take seconds, and would hold a virtual thread's carrier for as long. Hundreds at
 * once would stop every virtual thread of the process, so these are platform threads.
 */
final class ResolvedAddresses {
  /** As long as the JVM keeps an answer. */
  private static final Duration FRESH = Duration.ofSeconds(30);

  private static final int MOST_KEPT = 50_000;

  /** A node cannot be probed until its name is known, so no first look-up waits for another. */
  private static final Executor FIRST_LOOK_UPS =
      Executors.newCachedThreadPool(new DefaultThreadFactory("look-up", true));

  private static final Executor REFRESHES =
      Executors.newFixedThreadPool(4, new DefaultThreadFactory("look-up-again", true));

  private final LoadingCache<Address, CompletableFuture<InetSocketAddress>> known;

  ResolvedAddresses() {
    this(address -> new InetSocketAddress(address.host(), address.port()), FRESH);
  }

  ResolvedAddresses(Function<Address, InetSocketAddress> nameService, Duration fresh) {
    known =
        CacheBuilder.newBuilder()
            .maximumSize(MOST_KEPT)
            .refreshAfterWrite(fresh)
            .build(new LookUp(nameService));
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
    private final Function<Address, InetSocketAddress> nameService;

    LookUp(Function<Address, InetSocketAddress> nameService) {
      this.nameService = nameService;
    }

    @Override
    public CompletableFuture<InetSocketAddress> load(Address address) {
      return CompletableFuture.supplyAsync(() -> nameService.apply(address), FIRST_LOOK_UPS);
    }

    @Override
    public ListenableFuture<CompletableFuture<InetSocketAddress>> reload(
        Address address, CompletableFuture<InetSocketAddress> last) {
      SettableFuture<CompletableFuture<InetSocketAddress>> kept = SettableFuture.create();
      var next = CompletableFuture.supplyAsync(() -> nameService.apply(address), REFRESHES);
      next.thenAccept(found -> kept.set(found.isUnresolved() ? last : next));
      return kept;
    }
  }
}
