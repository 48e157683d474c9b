package io.refloat.coordinator.assignment;

import io.refloat.coordinator.core.StateWire;
import io.refloat.coordinator.core.Term;
import io.refloat.coordinator.state.CheckpointRef;
import io.refloat.coordinator.state.IncarnationId;
import io.refloat.coordinator.state.ServerState;
import io.refloat.coordinator.state.UnflushedWalRef;
import io.refloat.coordinator.waves.Letter;
import io.refloat.coordinator.waves.WaveSender;
import io.refloat.environment.Environment;
import io.refloat.environment.Feature;
import io.refloat.environment.Timeouts;
import io.refloat.protocol.Network;
import io.refloat.protocol.control.Addressee;
import io.refloat.protocol.control.DeadLog;
import io.refloat.protocol.control.PrepareRequest;
import io.refloat.protocol.wave.Notice;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Tells planned heirs what to read ahead. For any thread, and it never blocks. */
final class DraftSender {
  private final Network network;
  private final Timeouts timeouts;
  private final WaveSender waves;
  private final long generation;
  private final boolean isStandby;
  private final AtomicLong lastDraft;

  private DraftSender(
      Network network, Timeouts timeouts, WaveSender waves, long generation, long draftsFrom) {
    this.network = network;
    this.timeouts = timeouts;
    this.waves = waves;
    this.generation = generation;
    this.isStandby = draftsFrom != 0;
    this.lastDraft = new AtomicLong(draftsFrom);
  }

  static DraftSender of(Term term, WaveSender waves) {
    return new DraftSender(term.network(), term.timeouts(), waves, term.engine().generation(), 0);
  }

  /** Its drafts belong to no generation, so their names are drawn, from far above a term's. */
  static DraftSender ofStandby(
      Environment environment,
      Network network,
      Timeouts timeouts,
      WaveSender waves,
      long generation) {
    long from = environment.secureRandom().nextLong(1L << 48, 1L << 62);
    return new DraftSender(network, timeouts, waves, generation, from);
  }

  long nameDraft() {
    return lastDraft.incrementAndGet();
  }

  /** Whether heirs can find files by their owner's manifest. */
  boolean mayPackOpens() {
    return network.version().allows(Feature.FILES_IN_MANIFEST);
  }

  void sendDrafts(
      IncarnationId owner,
      Optional<CheckpointRef> manifest,
      Map<IncarnationId, DeadLog> earlierLogs,
      HeirPlan plan) {
    var common = PrepareRequest.newBuilder().setOwner(owner.value());
    manifest.ifPresent(it -> common.setManifest(StateWire.place(it.place())));
    Notice shared = Letter.noticeOf(common);
    var letters = new ArrayList<Letter>();
    for (HeirPlan.Part part : plan.parts()) {
      ServerState heir = part.heir();
      PrepareRequest.Builder draft = to(heir).addAllOpens(part.opens());
      if (isStandby) {
        draft.setStandbyDraft(part.draft());
      } else {
        draft.setDraft(part.draft());
      }
      part.shards().stream()
          .flatMap(it -> it.contents().bequests().stream())
          .map(UnflushedWalRef::server)
          .distinct()
          .flatMap(it -> Stream.ofNullable(earlierLogs.get(it)))
          .forEach(draft::addEarlierLogs);
      letters.add(
          new Letter(heir.address(), heir.rack(), shared, Letter.noticeOf(draft), part.receipt()));
    }
    send(letters);
  }

  void sendTail(DeadLog log, Collection<ServerState> readers) {
    Notice tail =
        Letter.noticeOf(PrepareRequest.newBuilder().setOwner(log.getIncarnation()).setSealed(log));
    send(readers.stream().map(it -> new Letter(it, tail, Letter.noticeOf(to(it)))).toList());
  }

  private PrepareRequest.Builder to(ServerState server) {
    return PrepareRequest.newBuilder()
        .setTo(
            Addressee.newBuilder()
                .setGeneration(generation)
                .setIncarnation(server.incarnation().value()));
  }

  /** A rack's drafts and tails are ready at about the same time, and rounds before its verdict. */
  private void send(List<Letter> letters) {
    waves.sendWithin(timeouts.probeInterval().dividedBy(2), letters);
  }
}
