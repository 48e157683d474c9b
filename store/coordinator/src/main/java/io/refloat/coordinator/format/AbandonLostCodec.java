package io.refloat.coordinator.format;

import io.refloat.coordinator.operations.AbandonLost;
import io.refloat.coordinator.state.Loss;
import io.refloat.storage.LossConsent;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The stored form of an order to give data up. */
final class AbandonLostCodec {
  static final int PLAIN = 40;
  static final int WITH_CONSENT = 42;

  private static final List<Loss.Kind> KINDS =
      List.of(Loss.Kind.SORTED_FILE, Loss.Kind.LOG, Loss.Kind.RUNS);

  private AbandonLostCodec() {}

  static void write(AbandonLost order, StateEncoder out) {
    out.number(order.consent().isPresent() ? WITH_CONSENT : PLAIN)
        .list(order.losses(), AbandonLostCodec::writeLoss)
        .list(order.shards(), StateEncoder::shardId);
    order
        .consent()
        .ifPresent(
            it ->
                out.list(List.copyOf(it.silentNodes()), StateEncoder::text)
                    .flag(it.writersAreOff()));
  }

  static AbandonLost read(int tag, StateDecoder in) {
    return new AbandonLost(
        in.list(AbandonLostCodec::readLoss),
        in.list(StateDecoder::shardId),
        tag == PLAIN
            ? Optional.empty()
            : Optional.of(new LossConsent(Set.copyOf(in.list(StateDecoder::text)), in.flag())));
  }

  private static void writeLoss(StateEncoder out, Loss loss) {
    out.choice(loss.kind(), KINDS).text(loss.path()).server(loss.server()).number(0);
  }

  private static Loss readLoss(StateDecoder in) {
    var loss = new Loss(in.choice(KINDS), in.text(), in.server());
    in.number(); // where earlier releases cut a log
    return loss;
  }
}
