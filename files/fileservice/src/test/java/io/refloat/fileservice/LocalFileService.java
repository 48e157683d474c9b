package io.refloat.fileservice;

import static org.awaitility.Awaitility.await;

import io.refloat.fileservice.catalog.LocalCatalog;
import io.refloat.fileservice.client.FileService;
import io.refloat.protocol.files.CatalogGrpc;
import io.refloat.protocol.files.EntryReply;
import io.refloat.protocol.files.NodeInfo;
import io.refloat.protocol.files.NodesRequest;
import io.refloat.protocol.files.Segment;
import io.refloat.storage.StoragePath;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** A whole file service in this process: a catalog, and file nodes in racks. */
public final class LocalFileService implements AutoCloseable {
  public static final Duration PATIENCE = LocalCatalog.PATIENCE;

  private final List<LocalNode> nodes = new ArrayList<>();
  private final List<FileService> clients = new CopyOnWriteArrayList<>();
  private final LocalCatalog catalog;

  /** Returns once the catalog has heard every node. */
  public LocalFileService(Path folder, int racks, int nodesPerRack) {
    this(LocalCatalog.started(folder, 1), folder, racks, nodesPerRack);
  }

  /** The same around a given catalog, which is closed with the service. */
  public LocalFileService(LocalCatalog catalog, Path folder, int racks, int nodesPerRack) {
    this.catalog = catalog;
    for (int i = 0; i < racks * nodesPerRack; i++) {
      String name = "node-" + i;
      nodes.add(new LocalNode(name, "rack-" + i % racks, folder.resolve(name), catalog.members()));
    }
    awaitNodes();
  }

  /** A client, which is closed with the service. */
  public FileService connect(Duration patience) {
    FileService client = FileService.connect(catalog.members(), patience);
    clients.add(client);
    return client;
  }

  public FileService connect() {
    return connect(PATIENCE);
  }

  public LocalCatalog catalog() {
    return catalog;
  }

  public List<LocalNode> nodes() {
    return List.copyOf(nodes);
  }

  public List<LocalNode> rack(String rack) {
    return nodes.stream().filter(node -> node.rack().equals(rack)).toList();
  }

  /** The nodes on which the catalog lists copies of a segment. */
  public List<LocalNode> holders(Segment segment) {
    return nodes.stream()
        .filter(
            node ->
                segment.getCopiesList().stream()
                    .anyMatch(copy -> copy.getNode().equals(node.name())))
        .toList();
  }

  public EntryReply lookUp(StoragePath path) {
    return catalog.lookup(path.name());
  }

  /** Waits until the catalog takes every node for alive, at its present address. */
  public void awaitNodes() {
    List<String> addresses = nodes.stream().map(node -> node.address().toString()).toList();
    await()
        .atMost(PATIENCE)
        .until(
            () ->
                catalog
                    .call(CatalogGrpc.getNodesMethod(), NodesRequest.getDefaultInstance())
                    .getNodesList()
                    .stream()
                    .filter(NodeInfo::getAlive)
                    .map(NodeInfo::getAddress)
                    .toList()
                    .containsAll(addresses));
  }

  @Override
  public void close() {
    clients.forEach(FileService::close);
    nodes.forEach(LocalNode::close);
    catalog.close();
  }
}
