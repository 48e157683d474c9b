package io.refloat.cli.drill;

import io.refloat.localcluster.StorageKind;
import picocli.CommandLine.Option;

/** {@code --storage}, for the drills that ask nothing of storage but its contract. */
final class StorageChoice {
  @Option(
      names = "--storage",
      paramLabel = "KIND",
      description = "file-service, or hdfs for a NameNode and DataNodes. Default: file-service.")
  StorageKind kind = StorageKind.FILE_SERVICE;
}
