package io.refloat.cli.operations;

import io.refloat.client.OperationRequest;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options by which a creation or an alteration gives a table its settings. */
final class SettingOptions {
  @Option(
      names = "--attribute",
      paramLabel = "KEY=TEXT",
      description = "Keep this text with the table. May be repeated. No text removes the key.")
  private Map<String, String> attributes = new LinkedHashMap<>();

  @Option(
      names = "--read-only",
      negatable = true,
      description = "Refuse writes and loads, or take them again.")
  private @Nullable Boolean readOnly;

  OperationRequest addTo(OperationRequest request) {
    OperationRequest noted = attributes.isEmpty() ? request : request.withAttributes(attributes);
    return readOnly == null ? noted : noted.withReadOnly(readOnly);
  }
}
