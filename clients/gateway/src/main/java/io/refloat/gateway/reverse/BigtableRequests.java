package io.refloat.gateway.reverse;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.bigtable.v2.CheckAndMutateRowRequest;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.Mutation;
import com.google.bigtable.v2.ReadModifyWriteRowRequest;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.RowFilter;
import com.google.protobuf.ByteString;
import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.Condition;
import io.refloat.protocol.data.Increment;
import io.refloat.protocol.data.Pattern;
import io.refloat.protocol.data.Put;
import io.refloat.protocol.data.Selection;
import java.util.List;

/** The requests of the drills' recorded load, as Bigtable's. Any other kind is refused. */
final class BigtableRequests {
  private static final String TABLES = "projects/drill/instances/drill/tables/";

  private BigtableRequests() {}

  static boolean isBlind(Change change) {
    return !change.hasCondition() && !change.getMutations(0).hasIncrement();
  }

  static MutateRowRequest blind(String table, Change change) {
    return MutateRowRequest.newBuilder()
        .setTableName(TABLES + table)
        .setRowKey(change.getRow())
        .addAllMutations(mutationsOf(change))
        .build();
  }

  static MutateRowsRequest batch(String table, List<Change> changes) {
    var batch = MutateRowsRequest.newBuilder().setTableName(TABLES + table);
    for (Change change : changes) {
      batch.addEntriesBuilder().setRowKey(change.getRow()).addAllMutations(mutationsOf(change));
    }
    return batch.build();
  }

  /** With a value the predicate must match, and without one it must not. */
  static CheckAndMutateRowRequest conditional(String table, Change change) {
    Condition condition = change.getCondition();
    checkArgument(condition.hasColumn(), "a condition must be on one column");
    var request =
        CheckAndMutateRowRequest.newBuilder()
            .setTableName(TABLES + table)
            .setRowKey(change.getRow());
    RowFilter.Chain.Builder predicate = request.getPredicateFilterBuilder().getChainBuilder();
    predicate
        .addFiltersBuilder()
        .getColumnRangeFilterBuilder()
        .setFamilyName(condition.getColumn().getFamily())
        .setStartQualifierClosed(condition.getColumn().getQualifier())
        .setEndQualifierClosed(condition.getColumn().getQualifier());
    if (!condition.hasValue()) {
      return request.addAllFalseMutations(mutationsOf(change)).build();
    }
    predicate.addFiltersBuilder().setCellsPerColumnLimitFilter(1);
    predicate
        .addFiltersBuilder()
        .getValueRangeFilterBuilder()
        .setStartValueClosed(condition.getValue())
        .setEndValueClosed(condition.getValue());
    return request.addAllTrueMutations(mutationsOf(change)).build();
  }

  static ReadModifyWriteRowRequest increment(String table, Change change) {
    checkArgument(change.getMutationsCount() == 1, "an increment must be alone");
    Increment increment = change.getMutations(0).getIncrement();
    var request =
        ReadModifyWriteRowRequest.newBuilder()
            .setTableName(TABLES + table)
            .setRowKey(change.getRow());
    request
        .addRulesBuilder()
        .setFamilyName(increment.getFamily())
        .setColumnQualifier(increment.getQualifier())
        .setIncrementAmount(increment.getAmount());
    return request.build();
  }

  static ReadRowsRequest.Builder read(String table, Selection selection) {
    var rest = selection.toBuilder().clearMaxVersions().clearValuePattern().build();
    checkArgument(
        rest.equals(Selection.getDefaultInstance()),
        "a read may select only a number of versions, and a pattern of their values");
    var filter =
        RowFilter.newBuilder()
            .setCellsPerColumnLimitFilter(Math.max(selection.getMaxVersions(), 1))
            .build();
    if (selection.hasValuePattern()) {
      var values = RowFilter.newBuilder().setValueRegexFilter(whole(selection.getValuePattern()));
      var both = RowFilter.Chain.newBuilder().addFilters(filter).addFilters(values);
      filter = RowFilter.newBuilder().setChain(both).build();
    }
    return ReadRowsRequest.newBuilder().setTableName(TABLES + table).setFilter(filter);
  }

  /** Bigtable's patterns must match all of a value. */
  private static ByteString whole(Pattern pattern) {
    return pattern.getAnywhere()
        ? ByteString.copyFromUtf8("\\C*(?:")
            .concat(pattern.getRegex())
            .concat(ByteString.copyFromUtf8(")\\C*"))
        : pattern.getRegex();
  }

  private static List<Mutation> mutationsOf(Change change) {
    return change.getMutationsList().stream().map(BigtableRequests::mutationOf).toList();
  }

  private static Mutation mutationOf(io.refloat.protocol.data.Mutation own) {
    var mutation = Mutation.newBuilder();
    switch (own.getKindCase()) {
      case PUT -> {
        Put put = own.getPut();
        mutation
            .getSetCellBuilder()
            .setFamilyName(put.getFamily())
            .setColumnQualifier(put.getQualifier())
            .setValue(put.getValue())
            .setTimestampMicros(put.hasTimestampMicros() ? put.getTimestampMicros() : -1);
      }
      case DELETE_COLUMN ->
          mutation
              .getDeleteFromColumnBuilder()
              .setFamilyName(own.getDeleteColumn().getFamily())
              .setColumnQualifier(own.getDeleteColumn().getQualifier());
      case DELETE_FAMILY ->
          mutation.getDeleteFromFamilyBuilder().setFamilyName(own.getDeleteFamily());
      case DELETE_ROW -> mutation.setDeleteFromRow(Mutation.DeleteFromRow.getDefaultInstance());
      default -> throw new IllegalArgumentException("Bigtable has no mutation like " + own);
    }
    return mutation.build();
  }
}
