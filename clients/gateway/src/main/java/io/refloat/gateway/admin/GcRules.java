package io.refloat.gateway.admin;

import static io.refloat.gateway.calls.CallStatuses.invalid;
import static io.refloat.gateway.calls.CallStatuses.unimplemented;

import com.google.bigtable.admin.v2.GcRule;
import com.google.common.collect.Comparators;
import io.refloat.client.Family;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Between Bigtable's rules for collecting garbage and a family's two limits. A version goes when
 * either limit is passed, so a rule is supported if it means the same as such a union.
 */
final class GcRules {
  private static final int ALL_VERSIONS = Integer.MAX_VALUE;

  /** The longest that protobuf's durations may be. */
  private static final Duration FOR_EVER = Duration.ofSeconds(315_576_000_001L);

  private static final Retention EVERYTHING = new Retention(ALL_VERSIONS, FOR_EVER);

  private GcRules() {}

  /** What is kept: the versions that are within both. */
  private record Retention(int versions, Duration age) {
    Retention union(Retention other) {
      return new Retention(Math.min(versions, other.versions), Comparators.min(age, other.age));
    }

    boolean keepsAllOf(Retention other) {
      return union(other).equals(other);
    }
  }

  static Family family(String name, GcRule rule) {
    Retention kept = retention(rule);
    return new Family(name, kept.versions, kept.age.equals(FOR_EVER) ? Duration.ZERO : kept.age);
  }

  static GcRule rule(Family family) {
    var rules = new ArrayList<GcRule>();
    if (family.maxVersions() != ALL_VERSIONS) {
      rules.add(GcRule.newBuilder().setMaxNumVersions(family.maxVersions()).build());
    }
    if (!family.maxAge().isZero()) {
      var age = GcRule.newBuilder();
      age.getMaxAgeBuilder()
          .setSeconds(family.maxAge().toSeconds())
          .setNanos(family.maxAge().toNanosPart());
      rules.add(age.build());
    }
    return switch (rules.size()) {
      case 0 -> GcRule.getDefaultInstance();
      case 1 -> rules.getFirst();
      default -> GcRule.newBuilder().setUnion(GcRule.Union.newBuilder().addAllRules(rules)).build();
    };
  }

  private static Retention retention(GcRule rule) {
    return switch (rule.getRuleCase()) {
      case RULE_NOT_SET -> EVERYTHING;
      case MAX_NUM_VERSIONS -> new Retention(versions(rule.getMaxNumVersions()), FOR_EVER);
      case MAX_AGE -> new Retention(ALL_VERSIONS, age(rule.getMaxAge()));
      case UNION ->
          rule.getUnion().getRulesList().stream()
              .map(GcRules::retention)
              .reduce(EVERYTHING, Retention::union);
      case INTERSECTION ->
          intersection(
              rule.getIntersection().getRulesList().stream().map(GcRules::retention).toList());
    };
  }

  /**
   * It keeps what any of its parts keeps, which two limits can say only if one part keeps it all.
   */
  private static Retention intersection(List<Retention> parts) {
    Retention widest =
        parts.stream()
            .reduce((one, other) -> one.keepsAllOf(other) ? one : other)
            .orElse(EVERYTHING);
    if (!parts.stream().allMatch(widest::keepsAllOf)) {
      throw unimplemented("a gc_rule with an intersection of max_age and max_num_versions");
    }
    return widest;
  }

  private static int versions(int count) {
    if (count < 1) {
      throw invalid("max_num_versions must be at least 1");
    }
    return count;
  }

  private static Duration age(com.google.protobuf.Duration given) {
    boolean valid = given.getSeconds() >= 0 && given.getSeconds() < FOR_EVER.toSeconds() - 2;
    Duration age = valid ? Duration.ofSeconds(given.getSeconds(), given.getNanos()) : Duration.ZERO;
    if (age.toMillis() < 1) {
      throw invalid("max_age must be from a millisecond to 10,000 years");
    }
    return age;
  }
}
