package io.refloat.server.inheritance;

import io.refloat.environment.Environment;
import io.refloat.protocol.control.FetchEditsReply;
import io.refloat.protocol.control.FetchEditsRequest;
import io.refloat.protocol.control.HostingGrpc;
import io.refloat.server.inheritance.DeadLog.Splitter;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where an heir gets the stretches of one dead log: from the splitter whose turn it is, else from
 * the next, else from the log itself. All heirs fall back in the same order, so a lost splitter
 * costs one more read of its stretches and not one for each heir. For any thread.
 */
final class EditSource {
  private static final Logger log = LoggerFactory.getLogger(EditSource.class);
  private static final int SPLITTERS_TRIED = 2;

  /** A splitter that lives answers well within this, if only to say that it is working. */
  private static final Duration TIMEOUT = Heir.SPLITTER_ANSWERS_WITHIN.plusSeconds(2);

  /** When all splitters are slow for the same reason, overtaking them makes it worse. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private final DeadLog dead;
  private final Heir heir;
  private final Environment environment;
  private final Set<Long> failed = ConcurrentHashMap.newKeySet();

  EditSource(DeadLog dead, Heir heir) {
    this.dead = dead;
    this.heir = heir;
    this.environment = heir.lifetime().environment();
  }

  /**
   * The groups of the stretch at {@code index}, each in one buffer. It throws only if the heir
   * cannot read it either.
   */
  List<EditGroup> fetch(int index, SortedMap<Long, Long> flushedThrough, long allowanceBytes)
      throws InterruptedException {
    var wanted =
        new Wanted(dead.incarnation(), dead.tail().get(index), flushedThrough, allowanceBytes);
    List<Splitter> splitters = dead.splitters();
    for (int i = 0; i < Math.min(SPLITTERS_TRIED, splitters.size()); i++) {
      Splitter splitter = splitters.get((index + i) % splitters.size());
      if (splitter.incarnation() == heir.incarnation()) {
        break;
      }
      Optional<List<EditGroup>> groups = ask(splitter, wanted);
      if (groups.isPresent()) {
        return groups.get();
      }
    }
    Optional<List<EditGroup>> groups = Optional.empty();
    while (groups.isEmpty()) {
      groups = heir.stretches().take(wanted, PATIENCE);
    }
    return groups.get().stream().map(EditGroup::joined).toList();
  }

  /** Begins to fetch one epoch's edits in a stretch that has some, however many they are. */
  CompletableFuture<ByteBuffer> fetchWhole(int index, long epoch, long flushedThrough) {
    var content = new CompletableFuture<ByteBuffer>();
    var only = new TreeMap<>(Map.of(epoch, flushedThrough));
    heir.lifetime()
        .start(
            "fetch-edits",
            () -> {
              try {
                content.complete(
                    fetch(index, only, Long.MAX_VALUE).getFirst().content().getFirst());
              } catch (RuntimeException e) {
                content.completeExceptionally(e);
              }
            });
    return content;
  }

  private Optional<List<EditGroup>> ask(Splitter splitter, Wanted wanted)
      throws InterruptedException {
    FetchEditsRequest request = InheritanceWire.encode(splitter, wanted);
    long start = environment.nanos();
    while (!failed.contains(splitter.incarnation())) {
      try {
        FetchEditsReply reply =
            heir.network()
                .call(splitter.address(), HostingGrpc.getFetchEditsMethod(), request, TIMEOUT)
                .get();
        if (!reply.getWorking()) {
          heir.counters().stretchesFetched().increment();
          return Optional.of(InheritanceWire.decode(reply));
        }
        if (environment.since(start).compareTo(PATIENCE) > 0) {
          giveUpOn(splitter, "it is too slow");
        }
      } catch (ExecutionException e) {
        giveUpOn(splitter, String.valueOf(e.getCause()));
      }
    }
    return Optional.empty();
  }

  private void giveUpOn(Splitter splitter, String why) {
    if (failed.add(splitter.incarnation())) {
      log.warn("Doing without the splitter at {}: {}", splitter.address(), why);
    }
  }
}
