package io.refloat.fileservice.client;

import com.google.common.collect.Comparators;
import io.refloat.fileservice.catalog.client.CatalogClient;
import io.refloat.fileservice.client.PeerHealth.Cost;
import io.refloat.fileservice.lengths.UnrecordedLengths;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.Address;
import io.refloat.protocol.files.LengthList;
import io.refloat.protocol.files.LengthsGrpc;
import io.refloat.protocol.files.RecallRequest;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Asks every file node and catalog member for the lengths that it keeps, when a seal cannot rest on
 * the catalog's record alone. Seals that begin together share a round. Thread-safe.
 */
final class LengthRecall {
  private final NodeDirectory nodes;
  private final CatalogClient catalog;
  private final RequestBatcher<Question, Long> rounds;

  /** When each last let a whole call's time pass. It is not waited for again for a while. */
  private final Map<Address, Long> waitedOutNanos = new ConcurrentHashMap<>();

  private record Question(SegmentId segment, long witnesses) {}

  LengthRecall(NodeDirectory nodes, CatalogClient catalog) {
    this.nodes = nodes;
    this.catalog = catalog;
    this.rounds =
        new RequestBatcher<>(
            nodes.environment(), RequestBatcher.Gathering.BRIEFLY, Integer.MAX_VALUE, this::askAll);
  }

  /**
   * The most that anybody knows to have been acknowledged. The fewer of its copies are {@code
   * witnesses}, the longer it waits.
   */
  long acknowledgedOf(SegmentId segment, long witnesses) {
    return rounds.begin(new Question(segment, witnesses)).join();
  }

  private List<Long> askAll(List<Question> questions) {
    Map<Address, Duration> limits =
        limitsFor(questions.stream().mapToLong(Question::witnesses).min().orElseThrow());
    var answers = new CompletionQueue<Address, LengthList>(nodes.environment());
    limits.keySet().forEach(keeper -> answers.expect(keeper, ask(keeper)));
    var known = new UnrecordedLengths();
    long start = nodes.environment().nanos();
    while (!limits.isEmpty()) {
      Duration left = Collections.max(limits.values()).minus(nodes.environment().since(start));
      CompletionQueue.Answer<Address, LengthList> answer = answers.next(left).orElse(null);
      if (nodes.environment().since(start).compareTo(nodes.timeouts().call()) >= 0) {
        limits.keySet().forEach(keeper -> waitedOutNanos.put(keeper, nodes.environment().nanos()));
      }
      if (answer == null) {
        break;
      }
      limits.remove(answer.from());
      if (answer.reply() != null) {
        waitedOutNanos.remove(answer.from());
        known.putAll(answer.reply());
      }
    }
    return questions.stream().map(it -> known.lengthOf(it.segment())).toList();
  }

  /**
   * How long each keeper is waited for. With no witness the power has probably been cut, and then
   * the catalog's opinion of who is silent is out of date.
   */
  private Map<Address, Duration> limitsFor(long witnesses) {
    Duration brief =
        nodes.health().limit(Duration.ZERO, witnesses == 0 ? Cost.NEW_SEGMENT : Cost.EXTRA_CALL);
    Duration usual =
        witnesses == 0 ? nodes.timeouts().call() : witnesses == 1 ? nodes.timeouts().late() : brief;
    Duration ofTheSilent = witnesses == 0 ? usual : Duration.ZERO;
    var limits = new LinkedHashMap<Address, Duration>();
    for (Address member : catalog.members()) {
      limits.put(member, nodes.isRackHinted(catalog.rackOf(member)) ? ofTheSilent : usual);
    }
    for (FileNodeInfo node : nodes.all()) {
      limits.merge(node.address(), nodes.isSilent(node) ? ofTheSilent : usual, Comparators::max);
    }
    waitedOutNanos
        .values()
        .removeIf(at -> nodes.environment().since(at).compareTo(nodes.timeouts().giveUp()) > 0);
    limits.replaceAll(
        (keeper, limit) ->
            waitedOutNanos.containsKey(keeper) ? Comparators.min(limit, brief) : limit);
    return limits;
  }

  private CompletableFuture<LengthList> ask(Address keeper) {
    return nodes
        .network()
        .call(
            keeper,
            LengthsGrpc.getRecallMethod(),
            RecallRequest.getDefaultInstance(),
            nodes.timeouts().diskCall());
  }
}
