package io.refloat.coordinator.waves;

import io.refloat.protocol.Address;
import io.refloat.protocol.wave.Answer;
import io.refloat.protocol.wave.Notice;
import io.refloat.protocol.wave.Recipient;
import io.refloat.protocol.wave.WaveReply;
import io.refloat.protocol.wave.WaveRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Some letters to one rack, as they are given to one relay. */
final class Wave {
  private final Address relay;
  private final Map<Address, List<Letter>> byRecipient = new LinkedHashMap<>();
  private int longestHoldMillis;

  Wave(List<Letter> letters, Address relay) {
    this.relay = relay;
    for (Letter letter : letters) {
      byRecipient.computeIfAbsent(letter.to(), _ -> new ArrayList<>()).add(letter);
      longestHoldMillis = Math.max(longestHoldMillis, letter.shared().getCommand().getWaitMillis());
    }
  }

  /** For how long a recipient may rightly keep its answer. */
  Duration longestHold() {
    return Duration.ofMillis(longestHoldMillis);
  }

  WaveRequest request(Duration gathering) {
    var request = WaveRequest.newBuilder().setWaitMillis((int) gathering.toMillis());
    var numbers = new IdentityHashMap<Notice, Integer>();
    byRecipient.forEach(
        (address, letters) -> {
          var recipient =
              Recipient.newBuilder().setAddress(address.equals(relay) ? "" : address.toString());
          for (Letter letter : letters) {
            int number =
                numbers.computeIfAbsent(
                    letter.shared(), it -> request.addShared(it).getSharedCount());
            recipient.addNotices(letter.own().toBuilder().setShared(number));
          }
          request.addRecipients(recipient);
        });
    return request.build();
  }

  /** Gives each letter its answer, and returns those that still have none. */
  List<Letter> takeAnswers(WaveReply reply) {
    var answers = reply.getAnswersList().iterator();
    var left = new ArrayList<Letter>();
    for (List<Letter> letters : byRecipient.values()) {
      for (Letter letter : letters) {
        Answer answer = answers.hasNext() ? answers.next() : Answer.getDefaultInstance();
        if (answer.getKindCase() != Answer.KindCase.KIND_NOT_SET) {
          letter.answer().complete(answer);
        } else if (!letter.answer().isDone()) {
          left.add(letter);
        }
      }
    }
    return left;
  }
}
