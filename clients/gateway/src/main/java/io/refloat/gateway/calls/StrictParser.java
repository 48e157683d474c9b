package io.refloat.gateway.calls;

import static com.google.common.collect.ImmutableSetMultimap.flatteningToImmutableSetMultimap;
import static io.refloat.gateway.calls.CallStatuses.invalid;
import static io.refloat.gateway.calls.CallStatuses.unimplemented;

import com.google.common.base.Splitter;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.refloat.gateway.calls.CallMemory.Reservation;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Parses a request only if every field in it is one that the gateway acts on. Protobuf would skip
 * any other without a word. It also reserves the memory that the request takes as objects, which
 * can be a hundred times what it takes on the wire.
 */
final class StrictParser {
  /** A message's name, and then its fields. What a later version of the API adds is not here. */
  private static final String SUPPORTED =
      """
      ReadRowsRequest table_name app_profile_id rows filter rows_limit request_stats_view reversed
      SampleRowKeysRequest table_name app_profile_id
      MutateRowRequest table_name app_profile_id row_key mutations idempotency
      MutateRowsRequest table_name app_profile_id entries
      Entry row_key mutations idempotency
      Idempotency token start_time
      CheckAndMutateRowRequest table_name app_profile_id row_key predicate_filter
      CheckAndMutateRowRequest true_mutations false_mutations
      ReadModifyWriteRowRequest table_name app_profile_id row_key rules
      PingAndWarmRequest name app_profile_id
      RowSet row_keys row_ranges
      RowRange start_key_closed start_key_open end_key_open end_key_closed
      RowFilter chain interleave condition sink pass_all_filter block_all_filter
      RowFilter row_key_regex_filter row_sample_filter family_name_regex_filter
      RowFilter column_qualifier_regex_filter column_range_filter timestamp_range_filter
      RowFilter value_regex_filter value_range_filter strip_value_transformer apply_label_transformer
      RowFilter cells_per_row_offset_filter cells_per_row_limit_filter cells_per_column_limit_filter
      Chain filters
      Interleave filters
      Condition predicate_filter true_filter false_filter
      ColumnRange family_name start_qualifier_closed start_qualifier_open
      ColumnRange end_qualifier_closed end_qualifier_open
      TimestampRange start_timestamp_micros end_timestamp_micros
      ValueRange start_value_closed start_value_open end_value_closed end_value_open
      Mutation set_cell delete_from_column delete_from_family delete_from_row
      SetCell family_name column_qualifier timestamp_micros value
      DeleteFromColumn family_name column_qualifier time_range
      DeleteFromFamily family_name
      ReadModifyWriteRule family_name column_qualifier append_value increment_amount
      CreateTableRequest parent table_id table initial_splits
      Split key
      Table column_families granularity
      ColumnFamiliesEntry key value
      ColumnFamily gc_rule
      GcRule max_num_versions max_age intersection union
      Intersection rules
      Union rules
      Duration seconds nanos
      GetTableRequest name view
      ListTablesRequest parent view page_size page_token
      DeleteTableRequest name
      DropRowRangeRequest name row_key_prefix delete_all_data_from_table
      ModifyColumnFamiliesRequest name modifications ignore_warnings
      Modification id create update drop update_mask
      FieldMask paths
      CreateBackupRequest parent backup_id backup
      Backup name source_table expire_time start_time end_time size_bytes state backup_type
      Timestamp seconds nanos
      GetBackupRequest name
      GetOperationRequest name
      ListBackupsRequest parent page_size page_token
      UpdateBackupRequest backup update_mask
      DeleteBackupRequest name
      RestoreTableRequest parent table_id backup
      """;

  private static final SetMultimap<String, String> SUPPORTED_FIELDS =
      SUPPORTED
          .lines()
          .map(Splitter.on(' ')::splitToList)
          .collect(
              flatteningToImmutableSetMultimap(List::getFirst, words -> words.stream().skip(1)));

  /** A name, key, value or message as an object, and again in the client library's own request. */
  private static final int HEAP_PER_PART = 200;

  /** Above the 20 levels that a filter may have, each of which is two messages. */
  private static final int DEEPEST = 64;

  /** Field 7, a number. It is newer than our generated classes. */
  private static final int TIMESTAMP_ORIGIN_TAG = 7 << 3;

  private static final Map<Descriptor, Kind> KINDS = new ConcurrentHashMap<>();

  private StrictParser() {}

  /** What has been found out about a kind of message, so that no field is looked up twice. */
  private static final class Kind {
    final Descriptor descriptor;

    /** The supported fields that have been met, by their tags. */
    final AtomicReferenceArray<@Nullable Field> met = new AtomicReferenceArray<>(256);

    Kind(Descriptor descriptor) {
      this.descriptor = descriptor;
    }

    /** Null for a field of the API that the gateway does not act on. */
    @Nullable Field supported(int tag) {
      boolean fits = tag >= 0 && tag < met.length();
      Field known = fits ? met.get(tag) : null;
      if (known != null) {
        return known;
      }
      FieldDescriptor field = fieldOf(descriptor, tag);
      if (!SUPPORTED_FIELDS.containsEntry(descriptor.getName(), field.getName())) {
        return null;
      }
      boolean nests = field.getType() == FieldDescriptor.Type.MESSAGE;
      var found = new Field(nests ? kindOf(field.getMessageType()) : null);
      if (fits) {
        met.set(tag, found);
      }
      return found;
    }
  }

  private record Field(@Nullable Kind nested) {}

  private static Kind kindOf(Descriptor descriptor) {
    return KINDS.computeIfAbsent(descriptor, Kind::new);
  }

  /** The result's keys and values are views of {@code wire}, which must not change. */
  @SuppressWarnings("unchecked") // a message's parser makes messages of its own class
  static <Q extends Message> Q parse(Q prototype, byte[] wire, Reservation held) {
    try {
      long parts =
          check(CodedInputStream.newInstance(wire), kindOf(prototype.getDescriptorForType()), 0);
      // Its bytes once more, for names that are decoded and for the copy that goes to a server.
      held.add(parts * HEAP_PER_PART + wire.length);
      CodedInputStream input = UnsafeByteOperations.unsafeWrap(wire).newCodedInput();
      input.enableAliasing(true);
      return (Q) prototype.getParserForType().parseFrom(input);
    } catch (IOException e) {
      throw invalid("the request cannot be parsed: " + e.getMessage());
    }
  }

  /** Returns how many objects the message will become. */
  private static long check(CodedInputStream wire, Kind kind, int depth) throws IOException {
    if (depth > DEEPEST) {
      throw invalid("the request is nested too deeply");
    }
    long parts = 1;
    for (int tag = wire.readTag(); tag != 0; tag = wire.readTag()) {
      if (tag == TIMESTAMP_ORIGIN_TAG && kind.descriptor.getName().equals("Mutation")) {
        wire.skipField(tag);
        parts += 3; // a set of unknown fields
        continue;
      }
      Field supported = kind.supported(tag);
      if (supported == null) {
        FieldDescriptor field = fieldOf(kind.descriptor, tag);
        // Some clients send a field that is false or empty, which means the same as its absence.
        if (field.hasPresence() || field.isRepeated() || wire.readRawVarint64() != 0) {
          throw unimplemented(field.getFullName());
        }
      } else if (supported.nested != null) {
        int outer = wire.pushLimit(wire.readRawVarint32());
        parts += check(wire, supported.nested, depth + 1);
        wire.popLimit(outer);
      } else {
        wire.skipField(tag);
        parts += WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED ? 1 : 0;
      }
    }
    return parts;
  }

  private static FieldDescriptor fieldOf(Descriptor kind, int tag) {
    int number = WireFormat.getTagFieldNumber(tag);
    FieldDescriptor field = kind.findFieldByNumber(number);
    if (field == null) {
      throw unimplemented("the unknown field %d of %s".formatted(number, kind.getFullName()));
    }
    if (field.getLiteType().getWireType() != WireFormat.getTagWireType(tag)) {
      throw invalid("the field " + field.getFullName() + " is encoded as another type");
    }
    return field;
  }
}
