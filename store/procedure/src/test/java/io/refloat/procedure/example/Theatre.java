package io.refloat.procedure.example;

import java.util.Map;
import java.util.Set;

/** The state that the README's procedure governs. */
record Theatre(Map<String, String> seats, Set<Request> answered) {
  boolean isFree(String seat) {
    return seats.getOrDefault(seat, "").isEmpty();
  }

  boolean isAnswered(Request request) {
    return answered.contains(request);
  }
}
