package io.refloat.shard.model;

/**
 * Names a change through all of its retries.
 *
 * @param stamp roughly the client's time in milliseconds when it first sent the change
 * @param finishedBelow the client will never again ask about a lower number
 * @param lastsFromArrival it is an idempotency token, whose retry may come with any other stamp
 */
public record ChangeId(
    long client,
    long number,
    long stamp,
    long finishedBelow,
    Sender sender,
    boolean lastsFromArrival) {
  public ChangeId(long client, long number, long stamp, long finishedBelow, Sender sender) {
    this(client, number, stamp, finishedBelow, sender, false);
  }

  public ChangeId(long client, long number, long stamp, long finishedBelow) {
    this(client, number, stamp, finishedBelow, Sender.UNKNOWN);
  }

  ChangeId within(long scope) {
    return new ChangeId(client ^ scope, number, stamp, finishedBelow, sender, lastsFromArrival);
  }

  /** As it is remembered. A higher stamp is always safe, since it raises the horizon further. */
  public ChangeId decidedAt(long nowMillis) {
    return new ChangeId(client, number, Math.max(stamp, nowMillis), finishedBelow, sender);
  }
}
