package io.refloat.protocol;

import java.time.Duration;

/** The sizes that clients check before sending, and that nodes enforce. */
public final class Limits {
  /** A row key also has at least one byte. */
  public static final int MAX_ROW_KEY_BYTES = 4 << 10;

  public static final int MAX_QUALIFIER_BYTES = 16 << 10;
  public static final int MAX_VALUE_BYTES = 10 << 20;

  /** One change to a row, as encoded on the wire. */
  public static final int MAX_CHANGE_BYTES = 16 << 20;

  public static final int MAX_MUTATIONS_PER_CHANGE = 100_000;

  /** Of all the values that one change returns. Its shard remembers them for retries. */
  public static final int MAX_RETURNED_BYTES = 256 << 10;

  /** The tests of columns in one get or scan. */
  public static final int MAX_COLUMN_TESTS = 16;

  /** The changes or gets in one call to a server. */
  public static final int MAX_BATCH_ITEMS = 100_000;

  /** One call from a client, as encoded on the wire: a full batch, and the largest change. */
  public static final int MAX_REQUEST_BYTES = 24 << 20;

  /** A small server has room for only a few requests of this size at once, so they take turns. */
  public static final int BULKY_REQUEST_BYTES = 512 << 10;

  /** The messages, names, keys and values in one call from a client, however they are nested. */
  public static final int MAX_REQUEST_PARTS = 2 << 20;

  /** Of a table, family, server or rack. */
  public static final int MAX_NAME_LENGTH = 128;

  public static final int MAX_FAMILIES = 100;

  /** Of all of a table's attributes together. */
  public static final int MAX_ATTRIBUTE_BYTES = 256 << 10;

  /** Into which one shard is cut for parallel readers. */
  public static final int MAX_SHARD_PARTS = 256;

  /** Of a regular expression that a server is asked to match. */
  public static final int MAX_PATTERN_BYTES = 8 << 10;

  /** The masks on the keys of one scan. */
  public static final int MAX_KEY_MASKS = 1_000;

  /** Of their templates together. */
  public static final int MAX_KEY_MASK_BYTES = 64 << 10;

  /** The ranges in one request for a page. A scan may have any number, and sends the next few. */
  public static final int MAX_RANGES_PER_PAGE = 256;

  /** What a change, a get or a scan counts against a caller's credit, beyond its own bytes. */
  public static final int ITEM_OVERHEAD_BYTES = 512;

  /**
   * A read or write that has had no reply for this long, while no large message made progress, was
   * lost. It says nothing of how long the work may take: a server that is still at it says so well
   * before.
   */
  public static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  /** The longest that one request or reply may take to pass a slow link. */
  public static final Duration LONGEST_TRANSFER = Duration.ofMinutes(5);

  /** The most that a closing shard hands over in place of a last flush. */
  public static final int MAX_HANDOVER_BYTES = 128 << 10;

  /** How many of its latest operations a client has each new coordinator confirm. */
  public static final int MAX_OPERATION_RECEIPTS = 1_024;

  /** Of all tenants' limits and grants together, which every server is sent whole. */
  public static final int MAX_RULES_BYTES = 512 << 10;

  /** One in so many of a server's heartbeats has the load on its shards. */
  public static final int BEATS_PER_LOAD_REPORT = 20;

  private Limits() {}
}
