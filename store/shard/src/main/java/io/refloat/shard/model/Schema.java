package io.refloat.shard.model;

import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The families of a table. Cells of any other family are taken to have been dropped. */
public final class Schema {
  private final NavigableMap<Integer, FamilySpec> byId = new TreeMap<>();
  private final Map<String, FamilySpec> byName = new HashMap<>();

  private final List<FamilySpec> inOrder;
  private final long table;
  private final String tableName;
  private final FamilySet familySet;
  private final boolean limitsAge;
  private final boolean wholeMillis;
  private final TimestampUnit unit;
  private final long tokenScope;
  private final Access access;

  /** Of a table whose newest family is among these. */
  public Schema(long table, List<FamilySpec> families) {
    this(
        table,
        "",
        families.stream().mapToInt(FamilySpec::id).max().orElse(0),
        families,
        false,
        0,
        Access.READ_WRITE);
  }

  /** {@code lastFamilyId} is the highest that the table has ever used. */
  public Schema(long table, int lastFamilyId, List<FamilySpec> families, boolean wholeMillis) {
    this(table, "", lastFamilyId, families, wholeMillis, 0, Access.READ_WRITE);
  }

  public Schema(
      long table,
      String tableName,
      int lastFamilyId,
      List<FamilySpec> families,
      boolean wholeMillis,
      long tokenScope,
      Access access) {
    this.access = access;
    this.tokenScope = tokenScope;
    this.tableName = tableName;
    this.wholeMillis = wholeMillis;
    this.table = table;
    this.familySet = new FamilySet(lastFamilyId, families.size());
    for (FamilySpec family : families) {
      byId.put(family.id(), family);
      byName.put(family.name(), family);
    }
    inOrder = List.copyOf(byId.values());
    unit = families.isEmpty() ? TimestampUnit.MICROS : families.getFirst().unit();
    limitsAge = families.stream().anyMatch(family -> family.maxAgeMicros() > 0);
  }

  /** As it applies to a shard whose writers had these lags. */
  public Schema withLags(List<WriterLag> lags) {
    List<FamilySpec> families = byId.values().stream().map(it -> it.withLags(lags)).toList();
    return families.equals(families())
        ? this
        : new Schema(
            table, tableName, familySet.lastId(), families, wholeMillis, tokenScope, access);
  }

  public Schema withOnly(Set<Integer> familyIds) {
    List<FamilySpec> families =
        byId.values().stream().filter(it -> familyIds.contains(it.id())).toList();
    return new Schema(
        table, tableName, familySet.lastId(), families, wholeMillis, tokenScope, access);
  }

  /** Tells its idempotency tokens from those of a table whose files it has. 0 if there is none. */
  public long tokenScope() {
    return tokenScope;
  }

  public Access access() {
    return access;
  }

  /** Only for logs. */
  public String tableName() {
    return tableName;
  }

  /** Differs between tables, and whenever a family or a limit does. Not cheap. */
  public long fingerprint() {
    byte[] description = (table + " " + families()).getBytes(StandardCharsets.UTF_8);
    return UUID.nameUUIDFromBytes(description).getMostSignificantBits();
  }

  /** Whether what its shards return depends on the time. */
  public boolean limitsAge() {
    return limitsAge;
  }

  /** Whether a limit on age may be waiting for a slow writer. */
  public boolean hasLags() {
    return families().stream().anyMatch(it -> !it.lags().isEmpty());
  }

  /** Whether the table's granularity is the millisecond, and not the microsecond. */
  public boolean hasWholeMillis() {
    return wholeMillis;
  }

  /** That of its stored timestamps. A table of whole milliseconds may store microseconds. */
  public TimestampUnit unit() {
    return unit;
  }

  /** Refuses a request whose unit could not tell two of the table's versions apart. */
  public void requireUnit(TimestampUnit ofRequest) {
    if (ofRequest == TimestampUnit.MILLIS && !wholeMillis) {
      throw new InvalidRequestException(
          "the table's granularity is microseconds, so a request cannot count in milliseconds");
    }
  }

  /** The latest time that the table can hold and that is not above {@code micros}. */
  public long roundedDown(long micros) {
    return wholeMillis ? micros - Math.floorMod(micros, 1_000) : micros;
  }

  /** The earliest time that the table can hold and that is above {@code micros}. */
  public long nextAbove(long micros) {
    return roundedDown(micros) + (wholeMillis ? 1_000 : 1);
  }

  /** Every family, in order of id. */
  public List<FamilySpec> families() {
    return inOrder;
  }

  public FamilySet familySet() {
    return familySet;
  }

  /** Whether any family of an {@code earlier} schema is gone. False if that one is the later. */
  public boolean hasDroppedAnyOf(FamilySet earlier) {
    return earlier.count() > 0
        && earlier.token() != familySet.token()
        && earlier.lastId() <= familySet.lastId()
        && byId.headMap(earlier.lastId(), true).size() < earlier.count();
  }

  /** Whether the name stands for the same family as in an {@code earlier} schema. */
  public boolean hasKept(String name, FamilySet earlier) {
    FamilySpec family = byName.get(name);
    return family != null && family.id() <= earlier.lastId();
  }

  /** The family with this id, or null if it has been dropped. */
  public @Nullable FamilySpec withId(int id) {
    return byId.get(id);
  }

  public boolean has(String name) {
    return byName.containsKey(name);
  }

  /** The family with this name, or else an {@link InvalidRequestException}. */
  public FamilySpec named(String name) {
    FamilySpec family = byName.get(name);
    if (family == null) {
      throw new InvalidRequestException.NoSuchFamilyException(name);
    }
    return family;
  }
}
