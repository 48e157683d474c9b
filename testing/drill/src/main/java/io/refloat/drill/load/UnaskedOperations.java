package io.refloat.drill.load;

import io.refloat.client.Admin;
import io.refloat.drill.history.TableCall;
import io.refloat.drill.history.UnaskedCall;
import io.refloat.drill.history.Window;
import io.refloat.protocol.admin.Operation;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The record of the splits, merges and moves that the cluster submits by itself. The check of a
 * table must explain what it saw by these as well as by the load's own. Each is taken to have begun
 * when the list of operations was last seen without it, and to have ended when it was first seen
 * so.
 */
final class UnaskedOperations {
  private static final Pattern SUBMITTER = Pattern.compile("cluster \\(\\w+\\)");
  private static final Pattern DESCRIPTION =
      Pattern.compile(
          "(split|merge|move) (?:the shard of )?(\\S+) at '(.*)'(?: with the next| to (\\S+))?");
  private static final Pattern ESCAPE = Pattern.compile("\\\\x(..)");

  private final Admin admin;
  private final Ledger ledger;
  private final Map<Long, UnaskedCall> calls = new TreeMap<>();
  private final TreeSet<Long> live = new TreeSet<>();
  private long highestId;
  private long listedAt;

  UnaskedOperations(Admin admin, Ledger ledger) {
    this.admin = admin;
    this.ledger = ledger;
    listedAt = ledger.now();
  }

  /** Lists them until the load stops. Nothing else may be called meanwhile. */
  void follow(Crew crew) throws InterruptedException {
    while (!crew.isStopping()) {
      crew.insist(
          () -> {
            list();
            return true;
          });
      crew.sleep(Crew.POLL.multipliedBy(10));
    }
  }

  void list() {
    long asked = ledger.now();
    List<Operation> listed =
        admin.operationsAfter(live.isEmpty() ? highestId : live.first() - 1, false);
    for (Operation operation : listed) {
      long id = operation.getId();
      if (live.contains(id)
          || (id > highestId && SUBMITTER.matcher(operation.getSubmitter()).matches())) {
        UnaskedCall earlier = calls.get(id);
        var window =
            new Window(earlier == null ? listedAt : earlier.call().invoked(), ledger.now());
        calls.put(
            id,
            new UnaskedCall(
                callOf(operation, window),
                operation.getSubmittedMicros(),
                operation.getEndedMicros()));
        if (Admin.hasEnded(operation)) {
          live.remove(id);
        } else {
          live.add(id);
        }
      }
      highestId = Math.max(highestId, id);
    }
    listedAt = asked;
  }

  /** All that have been submitted by now. One that does not end is a violation like any other. */
  List<UnaskedCall> awaitAll(Crew crew) throws InterruptedException {
    list();
    long last = highestId;
    long start = ledger.now();
    while (!live.headSet(last, true).isEmpty() && ledger.now() - start < Crew.PATIENCE.toNanos()) {
      crew.sleep(Crew.POLL);
      list();
    }
    return calls.entrySet().stream()
        .filter(it -> it.getKey() <= last)
        .map(Map.Entry::getValue)
        .toList();
  }

  /** Only its description is kept of an operation that has ended. The loads' keys fit in that. */
  private static TableCall callOf(Operation operation, Window window) {
    Matcher parts = DESCRIPTION.matcher(operation.getDescription());
    if (!parts.matches()) {
      throw new IllegalStateException("cannot make out the operation " + operation);
    }
    String key =
        ESCAPE
            .matcher(parts.group(3))
            .replaceAll(
                it ->
                    Matcher.quoteReplacement(
                        Character.toString(HexFormat.fromHexDigits(it.group(1)))));
    TableCall.Action action =
        switch (parts.group(1)) {
          case "split" -> new TableCall.Split(key);
          case "merge" -> new TableCall.Merge(key);
          default -> new TableCall.Move(key, parts.group(4));
        };
    TableCall.Ending ending =
        switch (operation.getState()) {
          case COMPLETED -> TableCall.Ending.COMPLETED;
          case ROLLED_BACK -> TableCall.Ending.ROLLED_BACK;
          default -> TableCall.Ending.UNENDED;
        };
    return new TableCall(parts.group(2), action, ending, window);
  }
}
