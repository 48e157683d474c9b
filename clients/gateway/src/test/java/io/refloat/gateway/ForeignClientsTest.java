package io.refloat.gateway;

import static io.refloat.gateway.BigtableTestCase.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.refloat.client.Family;
import io.refloat.client.OperationRequest;
import io.refloat.client.RefloatClient;
import io.refloat.client.RowChange;
import io.refloat.knownbug.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The checks are in the programs, under src/test/node and src/test/hbase. */
class ForeignClientsTest {
  @Test
  void googlesNodeClientWorks() throws Exception {
    try (var client = ForeignClient.node(GatewayCluster.shared().address(), "features")) {
      client.awaitSuccess();
    }
  }

  @Test
  void reversedAndEmptyScansThroughTheHBaseApiAreRightOrRefused() throws Exception {
    try (var client = ForeignClient.hbase(GatewayCluster.shared().address(), "odd-scans")) {
      client.awaitSuccess();
    }
  }

  @Test
  void theHBaseApiWorks() throws Exception {
    try (var client = ForeignClient.hbase(GatewayCluster.shared().address(), "features")) {
      client.awaitSuccess();
    }
  }

  @Test
  void anOldLibraryGivesNoWrongAnswerToThoseScans() throws Exception {
    try (var client =
        ForeignClient.oldHBase("test", GatewayCluster.shared().address(), "odd-scans")) {
      client.awaitSuccess();
    }
  }

  @Test
  void anOldLibraryWorksForAProgramThatSaysItReversesNoScan() throws Exception {
    try (var client =
        ForeignClient.oldHBase(
            "forward-scans-only", GatewayCluster.shared().address(), "features")) {
      client.awaitSuccess();
    }
  }

  @Test
  void aPutAtTheMillisecondThatTheHBaseApiShowsReplacesWhatAClientStampedFiner() throws Exception {
    RefloatClient direct = GatewayCluster.shared().direct;
    direct
        .admin()
        .run(OperationRequest.createTable("micros", List.of(Family.named("f")), List.of()));
    direct.table("micros").write(RowChange.of("q").put("f", bytes("q"), 1_500, bytes("old")));

    try (var client = ForeignClient.hbase(GatewayCluster.shared().address(), "overwrite")) {
      client.awaitSuccess();
    }

    assertThat(direct.table("micros").get("q").orElseThrow().text("f", "q")).contains("new");
  }

  @Test
  void columnPrefixesMayHoldAnyCharacter() throws Exception {
    request("prefixes");
  }

  @Test
  void keysOnlyKeepsAllVersions() throws Exception {
    request("keys-only");
  }

  @Test
  void oneFamilysRangeOfTimeLeavesTheOthersIn() throws Exception {
    request("family-range");
  }

  @Test
  @KnownBug(id = "GW6", failsWith = "expected 0, but got 2")
  void anEmptyListOfTimestampsPassesNothing() throws Exception {
    request("no-timestamps");
  }

  @Test
  @KnownBug(id = "BH4", failsWith = "expected [], but got [q]")
  void aRangeOfColumnsHidesVersionsFromAnEarlierFilterAsInHBase() throws Exception {
    request("seek-past");
  }

  @Test
  void alternativesSeeOlderVersionsBesideOneThatCountsCells() throws Exception {
    request("or-first-key");
  }

  @Test
  void keysOnlyStripsValuesAlsoAmongAlternatives() throws Exception {
    request("or-keys-only");
  }

  @Test
  void anEmptyValueEqualsAnEmptyOne() throws Exception {
    request("empty-value");
  }

  @Test
  void versionsAreCountedAfterTheFilter() throws Exception {
    request("older-versions");
  }

  @Test
  void filtersBehindKeysOnlySeeTheValues() throws Exception {
    request("keys-and-values");
  }

  @Test
  void aPatternIsFoundAnywhereAndAcrossLines() throws Exception {
    request("patterns");
  }

  @Test
  void rangesOfRowsAsAnAlternativeAreRightOrRefused() throws Exception {
    request("ranges-or");
  }

  @Test
  void aCheckLooksAtTheNewestVersionInItsRangeOfTime() throws Exception {
    request("check-in-time");
  }

  @Test
  @KnownBug(id = "GW6", failsWith = "expected 0, but got 2")
  void anOffsetInEachFamilySkipsCells() throws Exception {
    request("offset");
  }

  @Test
  @KnownBug(id = "GW6", failsWith = "expected 1, but got 0")
  void aPatternKeepsItsFlags() throws Exception {
    request("flags");
  }

  @Test
  @KnownBug(id = "GW6", failsWith = "expected 3, but got 2")
  void oneFamilysRangeOfTimeOnAllVersionsLeavesTheOthersIn() throws Exception {
    request("family-range-of-all");
  }

  @Test
  @KnownBug(id = "GW6", failsWith = "addFamily")
  void oneFamilysRangeOfTimeIsAnsweredThoughNoFamilyIsNamed() throws Exception {
    request("family-range-unnamed");
  }

  @Test
  @KnownBug(id = "GW6", failsWith = "expected [g], but got [qg]")
  void anAppendKeepsToItsRangeOfTime() throws Exception {
    request("append-in-time");
  }

  @Test
  @KnownBug(id = "GW6", failsWith = "expected [g], but got [g, q]")
  void aLimitHoldsBesideALargerPage() throws Exception {
    request("limit-and-page");
  }

  @Test
  @KnownBug(id = "CN25", failsWith = "expected [], but got [f2, g1]")
  void aGetKeepsToItsFiltersRangesOfRows() throws Exception {
    request("get-outside-ranges");
  }

  @Test
  @KnownBug(id = "CN25", failsWith = "expected [], but got [f2, g1]")
  void aGetHeedsAWhileMatchFilter() throws Exception {
    request("get-while");
  }

  @Test
  void rangesOfRowsAreRefusedWithinAWhileMatchFilterButNotBesideIt() throws Exception {
    request("while-in-ranges");
  }

  @Test
  @KnownBug(id = "CN25", failsWith = "expected [q], but got []")
  void aPageAsAnAlternativePassesItsRows() throws Exception {
    request("page-or");
  }

  @Test
  @KnownBug(id = "CN25", failsWith = "expected [g], but got [g, q]")
  void theSmallerOfTwoPagesHolds() throws Exception {
    request("two-pages");
  }

  @Test
  @KnownBug(id = "CN25", failsWith = "expected [q], but got []")
  void aColumnIsExcludedOnlyFromItsOwnFamily() throws Exception {
    request("exclude-elsewhere");
  }

  @Test
  @KnownBug(id = "CN30", failsWith = "expected [], but got [f2]")
  void aRangeOfColumnsEndsAtAnEmptyBound() throws Exception {
    request("up-to-empty");
  }

  @Test
  @KnownBug(id = "CN30", failsWith = "expected [f2], but got [f3, f2]")
  void aRangeOfColumnsCanLeaveOutTheEmptyQualifier() throws Exception {
    request("after-empty");
  }

  @Test
  @KnownBug(id = "CN25", failsWith = "expected a refusal")
  void rangesOfRowsAreAlsoRefusedAsAnAlternativeWithinAWhileMatchFilter() throws Exception {
    request("while-in-ranges-or");
  }

  @Test
  @KnownBug(id = "CN25", failsWith = "expected [q], but got []")
  void aWhileMatchFilterThatEndsAmidARowPassesItsCellsSoFar() throws Exception {
    request("while-amid-row");
  }

  private static void request(String altered) throws Exception {
    try (var client = ForeignClient.hbase(GatewayCluster.shared().address(), "altered", altered)) {
      client.awaitSuccess();
    }
  }
}
