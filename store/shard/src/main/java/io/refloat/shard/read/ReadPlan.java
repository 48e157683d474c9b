package io.refloat.shard.read;

import static java.util.stream.Collectors.toSet;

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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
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

  /** In the order of their families' ids. */
  private final ArrayList<Part> parts = new ArrayList<>();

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
    for (String name : selection.requiredFamilies()) {
      schema.named(name);
    }
    if (selection.families().isEmpty() && selection.columns().isEmpty()) {
      for (FamilySpec family : schema.families()) {
        want(family, null);
      }
    }
    for (String name : selection.families()) {
      want(schema.named(name), null);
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
  }

  /** With no qualifier it wants them all, which must be said first. */
  private void want(FamilySpec family, byte @Nullable [] qualifier) {
    int at = countBelow(family.id());
    if (at == parts.size() || parts.get(at).family().id() != family.id()) {
      parts.add(
          at, part(family, qualifier == null ? null : new TreeSet<>(Arrays::compareUnsigned)));
    }
    NavigableSet<byte[]> wanted = parts.get(at).qualifiers();
    if (wanted != null && qualifier != null) {
      wanted.add(qualifier);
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
    int at = countBelow(family);
    return at < parts.size() ? parts.get(at) : null;
  }

  private int countBelow(int family) {
    int low = 0;
    for (int high = parts.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (parts.get(middle).family().id() < family) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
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
    for (int i = 0; i < parts.size(); i++) {
      families |= CellBounds.bitOf(parts.get(i).family().id());
    }
    var demand = new CellDemand(families, times.first());
    for (int i = 0; i < sources.size(); i++) {
      sources.get(i).narrowTo(demand);
    }
  }

  public Expiry expiry() {
    return expiry;
  }

  /** Differs whenever the selected families or their limits do. Not cheap. */
  public long fingerprint() {
    return expiry.fingerprint(parts.stream().map(it -> it.family().id()).collect(toSet()));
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
