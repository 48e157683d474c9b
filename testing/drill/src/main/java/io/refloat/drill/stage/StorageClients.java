package io.refloat.drill.stage;

import io.refloat.environment.Environment;
import io.refloat.fileservice.client.FileService;
import io.refloat.localcluster.Layout;
import io.refloat.storage.HdfsPlugin;
import io.refloat.storage.SharedStorage;

/** Connects a drill to a local cluster's shared storage, of whichever kind. */
public final class StorageClients {
  private StorageClients() {}

  public static SharedStorage connect(Layout layout) {
    return layout
        .hdfs()
        .map(folder -> HdfsPlugin.load().connect(folder, Environment.system()))
        .orElseGet(() -> FileService.connect(layout.catalog()));
  }
}
