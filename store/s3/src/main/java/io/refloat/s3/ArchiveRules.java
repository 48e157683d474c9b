package io.refloat.s3;

import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_NOT_IMPLEMENTED;

import com.google.common.base.Suppliers;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ExpirationStatus;
import software.amazon.awssdk.services.s3.model.LifecycleRule;
import software.amazon.awssdk.services.s3.model.LifecycleRuleFilter;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.Transition;
import software.amazon.awssdk.services.s3.model.TransitionStorageClass;

/**
 * A bucket's rules that move objects to where they must be thawed before they can be read. No reply
 * about an object announces that. They are read once, when first needed. Thread-safe.
 */
final class ArchiveRules {
  private static final Set<TransitionStorageClass> FROZEN =
      EnumSet.of(TransitionStorageClass.GLACIER, TransitionStorageClass.DEEP_ARCHIVE);

  /** The rules may not be read, or the bucket has none, or the server knows of no such thing. */
  private static final Set<Integer> NONE_KNOWN =
      Set.of(HTTP_FORBIDDEN, HTTP_NOT_FOUND, HTTP_NOT_IMPLEMENTED);

  private final Supplier<List<String>> prefixes;

  ArchiveRules(S3Client client, String bucket) {
    prefixes = Suppliers.memoize(() -> read(client, bucket));
  }

  /** By the key alone, so a rule that also asks for a tag or a size counts. */
  boolean cover(String key) {
    return prefixes.get().stream().anyMatch(key::startsWith);
  }

  private static List<String> read(S3Client client, String bucket) {
    try {
      return client.getBucketLifecycleConfiguration(it -> it.bucket(bucket)).rules().stream()
          .filter(rule -> rule.status() == ExpirationStatus.ENABLED)
          .filter(ArchiveRules::freezes)
          .map(ArchiveRules::prefixOf)
          .toList();
    } catch (S3Exception e) {
      if (NONE_KNOWN.contains(e.statusCode())) {
        return List.of();
      }
      throw e;
    }
  }

  private static boolean freezes(LifecycleRule rule) {
    return rule.transitions().stream().map(Transition::storageClass).anyMatch(FROZEN::contains);
  }

  /** A rule of the older form has no filter, and is taken to cover every key. */
  private static String prefixOf(LifecycleRule rule) {
    LifecycleRuleFilter filter = rule.filter();
    if (filter == null) {
      return "";
    }
    return Objects.requireNonNullElse(
        filter.and() != null ? filter.and().prefix() : filter.prefix(), "");
  }
}
