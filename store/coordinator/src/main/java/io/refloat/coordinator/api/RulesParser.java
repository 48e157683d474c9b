package io.refloat.coordinator.api;

import com.google.common.base.CharMatcher;
import io.refloat.backup.BackupLocation;
import io.refloat.coordinator.operations.ChangeRules;
import io.refloat.coordinator.state.TableSpace;
import io.refloat.protocol.Limits;
import io.refloat.protocol.access.Grant;
import io.refloat.protocol.access.Level;
import io.refloat.protocol.security.AccessControl;
import io.refloat.protocol.tenants.CallerLimitEdit;
import io.refloat.protocol.tenants.RulesEdit;
import io.refloat.protocol.tenants.SpaceLimit;
import java.util.regex.Pattern;

/** Refuses edits of tenants' rules that are wrong whatever the cluster's state. */
final class RulesParser {
  private static final long LEAST_RATE = 1_000;
  private static final long MOST_RATE = 1L << 50;

  private static final Pattern TABLES = Pattern.compile("\\*|\\w[\\w.-]*+\\*?");
  private static final String NEEDS_TLS =
      "grants need TLS, since without it a caller's name proves nothing";

  private RulesParser() {}

  static ChangeRules operation(RulesEdit edit) {
    switch (edit.getKindCase()) {
      case SET_LIMIT -> check(edit.getSetLimit());
      case REMOVE_LIMIT -> checkCaller(edit.getRemoveLimit());
      case SET_SPACE -> check(edit.getSetSpace());
      case GRANT -> check(edit.getGrant());
      case REVOKE -> checkSubject(edit.getRevoke());
      case ENFORCE_GRANTS ->
          OperationParser.require(!edit.getEnforceGrants() || hasTls(), NEEDS_TLS);
      case KIND_NOT_SET -> throw new IllegalArgumentException("the request changes no rule");
    }
    return new ChangeRules(edit);
  }

  private static void check(CallerLimitEdit edit) {
    checkCaller(edit.getCaller());
    OperationParser.require(
        !edit.toBuilder().clearCaller().build().equals(CallerLimitEdit.getDefaultInstance()),
        "the request changes no limit");
    checkRate(edit.getWriteBytesPerSecond(), "bytes");
    checkRate(edit.getExaminedCellsPerSecond(), "cells");
  }

  private static void check(SpaceLimit limit) {
    String name = limit.getTable();
    if (!name.equals(TableSpace.ANY)) {
      int end = name.length() - (name.endsWith(TableSpace.ANY) ? 1 : 0);
      var _ = OperationParser.name("table", name.substring(0, end));
    }
    OperationParser.require(limit.getBytes() >= 0, "that is too much space");
    OperationParser.require(
        limit.getFullTablesCount() == 0 && limit.getInSnapshots() == 0,
        "only the cluster says what is full");
  }

  private static void check(Grant grant) {
    OperationParser.require(hasTls(), NEEDS_TLS);
    checkSubject(grant);
    OperationParser.require(
        grant.getLevel() != Level.LEVEL_UNSPECIFIED && grant.getLevel() != Level.UNRECOGNIZED,
        "a grant is to read, write or own");
    if (!grant.getBackupsIn().isEmpty()) {
      OperationParser.require(grant.getLevel() == Level.OWN, "only an owner makes backups");
      var place = new BackupLocation(grant.getBackupsIn());
      OperationParser.require(place.isWithin(place), "a place for backups has no '..' in it");
    }
  }

  private static void checkSubject(Grant grant) {
    checkCaller(grant.getCaller());
    OperationParser.require(
        !grant.getCaller().isEmpty() && !grant.getCaller().contains("*"),
        "a grant is for one caller, by the name in its certificate");
    OperationParser.require(
        grant.getPattern().length() <= Limits.MAX_NAME_LENGTH
            && TABLES.matcher(grant.getPattern()).matches(),
        "a pattern is a table's name, or the beginning of one and a '*'");
  }

  private static boolean hasTls() {
    return AccessControl.caller().isPresent();
  }

  private static void checkRate(long rate, String unit) {
    OperationParser.require(
        rate == 0 || (rate >= LEAST_RATE && rate <= MOST_RATE),
        "a limit is from 1,000 to 2^50 " + unit + " a second");
  }

  /**
   * A certificate's name may have spaces and the like. The empty name is of those who give none.
   */
  private static void checkCaller(String name) {
    OperationParser.require(
        name.length() <= Limits.MAX_NAME_LENGTH && CharMatcher.javaIsoControl().matchesNoneOf(name),
        "a caller's name has at most " + Limits.MAX_NAME_LENGTH + " printable characters");
  }
}
