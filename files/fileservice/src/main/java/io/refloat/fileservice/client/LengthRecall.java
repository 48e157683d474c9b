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
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Asks every file node and catalog member for the lengths that it keeps, when a seal cannot rest on
 * the catalog's record alone. Seals that begin together share a round. Thread-safe.
 */
final class LengthRecall {
  private final NodeDirectory nodes;
  private final CatalogClient catalog;
  private final RequestBatcher<Question, Long> rounds;

  private record Question(SegmentId segment, boolean patient) {}

  LengthRecall(NodeDirectory nodes, CatalogClient catalog) {
    this.nodes = nodes;
    this.catalog = catalog;
    this.rounds =
        new RequestBatcher<>(
            nodes.environment(), RequestBatcher.Gathering.BRIEFLY, Integer.MAX_VALUE, this::askAll);
  }

  /**
   * The most that anybody knows to have been acknowledged. A {@code patient} round is for after a
   * power cut, when processes are cold and the catalog's opinion of them is out of date.
   */
  long acknowledgedOf(SegmentId segment, boolean patient) {
    return rounds.begin(new Question(segment, patient)).join();
  }

  private List<Long> askAll(List<Question> questions) {
    Map<Address, Duration> limits = limitsFor(questions.stream().anyMatch(Question::patient));
    var answers = new CompletionQueue<Address, LengthList>(nodes.environment());
    limits.keySet().forEach(keeper -> answers.expect(keeper, ask(keeper)));
    var known = new UnrecordedLengths();
    long start = nodes.environment().nanos();
    while (!limits.isEmpty()) {
      Duration left = Collections.max(limits.values()).minus(nodes.environment().since(start));
      CompletionQueue.Answer<Address, LengthList> answer = answers.next(left).orElse(null);
      if (answer == null) {
        break;
      }
      limits.remove(answer.from());
      Optional.ofNullable(answer.reply()).ifPresent(known::putAll);
    }
    return questions.stream().map(it -> known.lengthOf(it.segment())).toList();
  }

  /** How long each keeper is waited for. Nobody hears from members, so none is waited for long. */
  private Map<Address, Duration> limitsFor(boolean patient) {
    Duration brief =
        nodes.health().limit(Duration.ZERO, patient ? Cost.NEW_SEGMENT : Cost.EXTRA_CALL);
    Duration ofTheSilent = patient ? brief : Duration.ZERO;
    Duration ofTheHeard = patient ? nodes.timeouts().late() : brief;
    var limits = new LinkedHashMap<Address, Duration>();
    for (Address member : catalog.members()) {
      limits.put(member, nodes.isRackHinted(catalog.rackOf(member)) ? ofTheSilent : brief);
    }
    for (FileNodeInfo node : nodes.all()) {
      limits.merge(
          node.address(), nodes.isSilent(node) ? ofTheSilent : ofTheHeard, Comparators::max);
    }
    return limits;
  }

  private CompletableFuture<LengthList> ask(Address keeper) {
    return nodes
        .network()
        .call(
            keeper,
            LengthsGrpc.getRecallMethod(),
            RecallRequest.getDefaultInstance(),
            nodes.timeouts().late());
  }
}
