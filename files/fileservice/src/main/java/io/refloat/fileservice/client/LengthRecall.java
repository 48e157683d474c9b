package io.refloat.fileservice.client;

import io.refloat.fileservice.catalog.client.CatalogClient;
import io.refloat.fileservice.client.PeerHealth.Cost;
import io.refloat.fileservice.lengths.UnrecordedLengths;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.Address;
import io.refloat.protocol.files.LengthList;
import io.refloat.protocol.files.LengthsGrpc;
import io.refloat.protocol.files.RecallRequest;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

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
    boolean patient = questions.stream().anyMatch(Question::patient);
    Duration brief =
        nodes.health().limit(Duration.ZERO, patient ? Cost.NEW_SEGMENT : Cost.EXTRA_CALL);
    var fileNodes = new LinkedHashMap<Address, FileNodeInfo>();
    nodes
        .all()
        .forEach(
            node ->
                fileNodes.merge(node.address(), node, (one, other) -> one.alive() ? one : other));
    var answers = new CompletionQueue<Address, LengthList>(nodes.environment());
    Stream.concat(fileNodes.keySet().stream(), catalog.members().stream())
        .distinct()
        .forEach(at -> answers.expect(at, ask(at)));
    var known = new UnrecordedLengths();
    long start = nodes.environment().nanos();
    Predicate<Address> isHeardFrom =
        at -> fileNodes.containsKey(at) && !nodes.isSilent(fileNodes.get(at));
    Predicate<Address> isAwaited =
        at ->
            nodes.environment().since(start).compareTo(brief) < 0
                ? patient || !fileNodes.containsKey(at) || isHeardFrom.test(at)
                : patient && isHeardFrom.test(at);
    while (answers.awaited().stream().anyMatch(isAwaited)) {
      answers
          .next(nodes.timeouts().lagCheck())
          .map(CompletionQueue.Answer::reply)
          .ifPresent(known::putAll);
    }
    return questions.stream().map(it -> known.lengthOf(it.segment())).toList();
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
