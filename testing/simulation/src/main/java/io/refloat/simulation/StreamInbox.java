package io.refloat.simulation;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Tells one end of a stream what has arrived, as gRPC does: on a thread of its own process, one
 * thing at a time, and a message only once it has been asked for.
 */
final class StreamInbox {
  private final SimulatedNode node;
  private final Queue<Event> events = new ArrayDeque<>();
  private long requested;
  private boolean delivering;
  private boolean ended;

  private record Event(boolean isMessage, Runnable tell) {}

  StreamInbox(SimulatedNode node) {
    this.node = node;
  }

  void message(Runnable tell) {
    add(new Event(true, tell));
  }

  void signal(Runnable tell) {
    add(new Event(false, tell));
  }

  /** The last thing that this end is told, after what has arrived. */
  void end(Runnable tell) {
    signal(tell);
    ended = true;
  }

  /** The same, but in place of what has arrived. */
  void abort(Runnable tell) {
    if (!ended) {
      events.removeIf(Event::isMessage);
      end(tell);
    }
  }

  void request(int messages) {
    requested += messages;
    deliverSoon();
  }

  private void add(Event event) {
    if (!ended) {
      events.add(event);
      deliverSoon();
    }
  }

  private void deliverSoon() {
    if (!delivering && isDeliverable()) {
      delivering = true;
      node.start("stream", this::deliver);
    }
  }

  private boolean isDeliverable() {
    return !events.isEmpty() && (requested > 0 || !events.element().isMessage());
  }

  private void deliver() {
    while (isDeliverable()) {
      Event event = events.remove();
      requested -= event.isMessage() ? 1 : 0;
      event.tell().run();
    }
    delivering = false;
  }
}
