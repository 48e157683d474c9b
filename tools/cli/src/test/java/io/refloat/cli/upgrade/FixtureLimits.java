package io.refloat.cli.upgrade;

import io.refloat.client.Admin;
import io.refloat.client.LimitChange;
import io.refloat.protocol.tenants.CallerLimit;
import io.refloat.protocol.tenants.SpaceLimit;
import io.refloat.protocol.tenants.TenantRules;

/** Tenants' limits, from version 13: some in the coordinator's snapshot, and some in its log. */
record FixtureLimits(Admin admin) {
  static final int SINCE_VERSION = 13;

  void writeFirst() {
    admin.run(LimitChange.of("limited").writeBytesPerSecond(5_000).lowPriority(true).request());
    admin.run(LimitChange.space("other.*", 7_000));
  }

  void writeLast() {
    admin.run(LimitChange.of("limited").examinedCellsPerSecond(6_000).readsPaused(true).request());
  }

  TenantRules found() {
    return TenantRules.newBuilder()
        .addAllCallers(admin.rules().getRules().getCallersList())
        .addAllSpaces(admin.rules().getRules().getSpacesList())
        .build();
  }

  static TenantRules written() {
    return TenantRules.newBuilder()
        .addCallers(
            CallerLimit.newBuilder()
                .setCaller("limited")
                .setWriteBytesPerSecond(5_000)
                .setExaminedCellsPerSecond(6_000)
                .setLowPriority(true)
                .setReadsPaused(true))
        .addSpaces(SpaceLimit.newBuilder().setTable("other.*").setBytes(7_000))
        .build();
  }
}
