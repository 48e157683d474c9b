package io.refloat.shard.model;

/**
 * Names a change through all of its retries.
 *
 * @param stamp roughly the client's time in milliseconds when it first sent the change
 * @param finishedBelow the client will never again ask about a lower number
 */
public record ChangeId(long client, long number, long stamp, long finishedBelow, Sender sender) {
  public ChangeId(long client, long number, long stamp, long finishedBelow) {
    this(client, number, stamp, finishedBelow, Sender.UNKNOWN);
  }
}
