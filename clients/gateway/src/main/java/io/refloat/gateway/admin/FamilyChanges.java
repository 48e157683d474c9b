package io.refloat.gateway.admin;

import static io.refloat.gateway.calls.CallStatuses.failure;
import static io.refloat.gateway.calls.CallStatuses.invalid;
import static io.refloat.gateway.calls.CallStatuses.unimplemented;

import com.google.bigtable.admin.v2.ColumnFamily;
import com.google.bigtable.admin.v2.ModifyColumnFamiliesRequest.Modification;
import io.grpc.Status;
import io.refloat.client.Family;
import io.refloat.client.FamilyChange;
import io.refloat.client.OperationRequest;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Folds a request's modifications, in their order, into one alteration of a table. Other
 * alterations may come first, so it says which families it took to be there, and fails if that has
 * changed.
 */
final class FamilyChanges {
  private final Set<String> existed;
  private final Map<String, Family> families = new LinkedHashMap<>();
  private final Map<String, FamilyChange> set = new LinkedHashMap<>();
  private final Set<String> dropped = new LinkedHashSet<>();

  FamilyChanges(List<Family> before) {
    before.forEach(family -> families.put(family.name(), family));
    existed = Set.copyOf(families.keySet());
  }

  void apply(Modification modification) {
    String name = modification.getId();
    for (String path : modification.getUpdateMask().getPathsList()) {
      if (!path.equals("gc_rule")) {
        throw unimplemented("an update_mask with '" + path + "'");
      }
    }
    if (modification.hasCreate()) {
      create(name, modification.getCreate());
    } else if (!modification.hasUpdate() && !modification.getDrop()) {
      throw invalid("a modification must create, update or drop");
    } else if (!families.containsKey(name)) {
      throw failure(Status.NOT_FOUND, "the table has no family '" + name + "'");
    } else if (modification.hasUpdate()) {
      put(name, modification.getUpdate());
    } else {
      drop(name);
    }
  }

  /** The families that the table is left with. */
  List<Family> families() {
    return List.copyOf(families.values());
  }

  /** Empty if the modifications have undone each other. */
  Optional<OperationRequest> toOperation(String table) {
    return set.isEmpty() && dropped.isEmpty()
        ? Optional.empty()
        : Optional.of(
            OperationRequest.changeFamilies(
                table, List.copyOf(set.values()), List.copyOf(dropped)));
  }

  private void create(String name, ColumnFamily family) {
    if (families.containsKey(name)) {
      throw failure(Status.ALREADY_EXISTS, "the table has a family '" + name + "' already");
    }
    if (dropped.contains(name)) {
      throw unimplemented("dropping a family and creating it again in one request");
    }
    put(name, family);
  }

  private void put(String name, ColumnFamily wanted) {
    Family family = GcRules.family(name, wanted.getGcRule());
    families.put(name, family);
    set.put(
        name, existed.contains(name) ? FamilyChange.updating(family) : FamilyChange.adding(family));
  }

  private void drop(String name) {
    families.remove(name);
    set.remove(name);
    if (existed.contains(name)) {
      dropped.add(name);
    }
  }
}
