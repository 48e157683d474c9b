package io.refloat.server.rpc;

import io.refloat.environment.Feature;
import io.refloat.environment.VersionGate;
import io.refloat.protocol.data.Change;
import io.refloat.protocol.data.Mutation;
import io.refloat.protocol.data.Selection;
import io.refloat.shard.model.InvalidRequestException;

/** Refuses requests that need a newer cluster version than is active. */
final class FeatureCheck {
  private FeatureCheck() {}

  static void require(Change change, VersionGate version) {
    if (change.getInMillis()) {
      require(Feature.MILLISECOND_UNIT, "a request in milliseconds", version);
    }
    if (change.getAddsVersions()) {
      require(Feature.ADDED_VERSIONS, "a version for each increment", version);
    }
    if (change.getCondition().hasTest()) {
      require(Feature.COLUMN_TESTS, "a comparison in a condition", version);
    }
    require(change.getCondition().getSelection(), version);
    for (int i = 0; i < change.getMutationsCount(); i++) {
      Mutation mutation = change.getMutations(i);
      if (mutation.hasDeleteTimes() || mutation.hasDeleteNewest()) {
        require(Feature.DELETES_BY_TIME, "a delete of some versions", version);
      } else if (mutation.hasAppend() || mutation.hasReadValue()) {
        require(Feature.APPENDS, "an append, or a change that returns a value,", version);
      } else if (mutation.hasReadPickedTime()) {
        require(Feature.PICKED_TIME, "a change that returns its timestamp", version);
      }
    }
  }

  static void require(Selection selection, VersionGate version) {
    if (selection.getInMillis()) {
      require(Feature.MILLISECOND_UNIT, "a request in milliseconds", version);
    }
    if (selection.getTestsCount() > 0) {
      require(Feature.COLUMN_TESTS, "a test of a column", version);
    }
  }

  private static void require(Feature feature, String what, VersionGate version) {
    if (!version.allows(feature)) {
      throw new InvalidRequestException(
          "%s needs cluster version %d. Finalize the upgrade first"
              .formatted(what, feature.since().number()));
    }
  }
}
