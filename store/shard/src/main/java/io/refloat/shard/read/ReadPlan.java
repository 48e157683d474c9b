package io.refloat.shard.read;

import io.refloat.shard.cells.CellBounds;
import io.refloat.shard.cells.CellCursor;
import io.refloat.shard.cells.CellDemand;
import io.refloat.shard.cells.StoredCell;
import io.refloat.shard.expiry.Expiry;
import io.refloat.shard.model.CellFilters;
import io.refloat.shard.model.Column;
import io.refloat.shard.model.FamilySpec;
import io.refloat.shard.model.InvalidRequestException;
import io.refloat.shard.model.KeyRange;
import io.refloat.shard.model.Schema;
import io.refloat.shard.model.Selection;
import io.refloat.shard.model.TimeRange;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A selection, resolved against a schema at one time. */
public final class ReadPlan {
  /**
   * What is wanted of one family.
   *
   * @param qualifiers null for all of them
   * @param lowestTimestamp that is both selected and not expired
   */
  record Part(FamilySpec family, @Nullable NavigableSet<byte[]> qualifiers, long lowestTimestamp) {}

  /** Each is held once for every family, which the request's size does not pay for. */
  private static final int MAX_IN_EVERY_FAMILY = 16;

  private final NavigableMap<Integer, Part> parts = new TreeMap<>();

  /** The same in order, for the question that each row asks. */
  private final Part[] partsInOrder;

  private final Selection selection;
  private final Expiry expiry;
  private final TimeRange times;
  private boolean cutsColumns;
  private boolean trustsCounts;

  /** An unknown family is an {@link InvalidRequestException}. */
  public ReadPlan(Selection selection, Expiry expiry) {
    this.selection = selection;
    this.expiry = expiry;
    Schema schema = expiry.schema();
    times = selection.timesIn(schema);
    selection.requiredFamilies().forEach(schema::named);
    if (selection.families().isEmpty() && selection.columns().isEmpty()) {
      schema.families().forEach(family -> parts.put(family.id(), part(family, null)));
    }
    for (String name : selection.families()) {
      FamilySpec family = schema.named(name);
      parts.put(family.id(), part(family, null));
    }
    int inEveryFamily = 0;
    for (Column column : selection.columns()) {
      if (!column.family().isEmpty()) {
        want(schema.named(column.family()), column.qualifier());
      } else if (++inEveryFamily <= MAX_IN_EVERY_FAMILY) {
        schema.families().forEach(family -> want(family, column.qualifier()));
      } else {
        throw new InvalidRequestException("too many of the selected columns name no family");
      }
    }
    partsInOrder = parts.values().toArray(new Part[0]);
  }

  private void want(FamilySpec family, byte[] qualifier) {
    Part part =
        parts.computeIfAbsent(
            family.id(), _ -> part(family, new TreeSet<>(Arrays::compareUnsigned)));
    if (part.qualifiers() != null) {
      part.qualifiers().add(qualifier);
    }
  }

  /** Whether a column that alone fills a reply is cut between two versions. Returns this plan. */
  public ReadPlan cuttingColumns(boolean cuts) {
    cutsColumns = cuts;
    return this;
  }

  /**
   * Whether the sources are those in which the row was cut. In any others a cut column is passed
   * from its top, where a change would show. Returns this plan.
   */
  public ReadPlan trustingCounts(boolean trusts) {
    trustsCounts = trusts;
    return this;
  }

  boolean trustsCounts() {
    return trustsCounts;
  }

  boolean cutsColumns() {
    return cutsColumns;
  }

  private Part part(FamilySpec family, @Nullable NavigableSet<byte[]> qualifiers) {
    long lowest = Math.max(times.first(), family.oldestKept(expiry.now()));
    return new Part(family, qualifiers, lowest);
  }

  /** The first wanted family whose id is at least {@code family}. */
  @Nullable Part partFrom(int family) {
    int low = 0;
    for (int high = partsInOrder.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (partsInOrder[middle].family().id() < family) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low < partsInOrder.length ? partsInOrder[low] : null;
  }

  boolean takesEveryColumnOf(Part part) {
    return part.qualifiers() == null
        && selection.qualifiers().equals(KeyRange.ALL)
        && filters().qualifierPattern() == null;
  }

  /** The first wanted qualifier of a family that is not below this one, or null if none is. */
  byte @Nullable [] qualifierFrom(Part part, byte[] qualifier) {
    KeyRange range = selection.qualifiers();
    byte[] from = Arrays.compareUnsigned(qualifier, range.start()) < 0 ? range.start() : qualifier;
    byte[] first = part.qualifiers() == null ? from : part.qualifiers().ceiling(from);
    return first != null && range.endsAfter(first, 0, first.length) ? first : null;
  }

  /** Expired puts are in demand: a read must know that it has hidden them. */
  void narrow(List<CellCursor> sources) {
    long families = selection.families().isEmpty() && selection.columns().isEmpty() ? -1 : 0;
    for (int family : parts.keySet()) {
      families |= CellBounds.bitOf(family);
    }
    var demand = new CellDemand(families, times.first());
    sources.forEach(it -> it.narrowTo(demand));
  }

  public Expiry expiry() {
    return expiry;
  }

  /** Differs whenever the selected families or their limits do. Not cheap. */
  public long fingerprint() {
    return expiry.fingerprint(parts.keySet());
  }

  /** Whether a put is too old to be returned, and so the rest of its column too. */
  boolean isTooOld(Part part, long timestamp) {
    return timestamp < part.lowestTimestamp()
        && (timestamp < times.first() || expiry.hidesByTime(part.family(), timestamp));
  }

  boolean isTooNew(long timestamp) {
    return timestamp > times.last();
  }

  /** In the unit that the read has asked for. */
  long timestampOf(StoredCell put) {
    return expiry.schema().unit().convert(put.timestamp(), selection.unit());
  }

  /** Null if every row may be returned. */
  @Nullable RowTests tests(FilterWork work) {
    return selection.tests().isEmpty() ? null : new RowTests(selection, expiry, work);
  }

  CellFilters filters() {
    return selection.filters();
  }

  boolean omitsValues() {
    return selection.filters().omitValues();
  }

  int maxCells() {
    return filters().maxCells() == 0 ? Integer.MAX_VALUE : filters().maxCells();
  }

  boolean tellsPicked() {
    return selection.tellPicked();
  }

  int maxVersions() {
    return selection.maxVersions() == 0 ? 1 : unsigned(selection.maxVersions());
  }

  int maxColumns() {
    return selection.maxColumns() == 0 ? Integer.MAX_VALUE : unsigned(selection.maxColumns());
  }

  /** Limits are unsigned on the wire, so a negative one is merely very large. */
  private static int unsigned(int limit) {
    return limit < 0 ? Integer.MAX_VALUE : limit;
  }
}
