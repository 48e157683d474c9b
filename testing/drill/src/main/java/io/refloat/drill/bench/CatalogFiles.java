package io.refloat.drill.bench;

import io.refloat.drill.Violations;
import io.refloat.drill.WaitTimes;
import io.refloat.fileservice.catalog.client.CatalogClient;
import io.refloat.protocol.StorageLayout;
import io.refloat.protocol.files.CatalogGrpc;
import io.refloat.protocol.files.CommitFileRequest;
import io.refloat.protocol.files.Extent;
import io.refloat.protocol.files.Id;
import io.refloat.protocol.files.ListRequest;
import io.refloat.protocol.files.LookupRequest;
import io.refloat.protocol.files.NodesRequest;
import io.refloat.protocol.files.Outcome;
import io.refloat.protocol.files.Segment;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Numbered files for a catalog, named like a shard's, and spread over 600 imaginary nodes. */
final class CatalogFiles {
  private static final int NODES = 600;
  private static final int CALLERS = 256;
  private static final int PAGE = 10_000;
  private static final int LOOKUPS_IN_A_CHECK = 1_000;

  private final CatalogClient catalog;
  private final long seed;
  private final Duration patience;
  private final int era;
  private final AtomicInteger next = new AtomicInteger();

  CatalogFiles(CatalogClient catalog, long seed, Duration patience) {
    if (catalog.status(patience).getNames() > 0) {
      throw new IllegalStateException("the benchmark needs a catalog that holds nothing");
    }
    this.catalog = catalog;
    this.seed = seed;
    this.patience = patience;
    this.era =
        catalog
            .call(CatalogGrpc.getNodesMethod(), NodesRequest.getDefaultInstance(), patience)
            .getEra();
  }

  int committed() {
    return next.get();
  }

  void commitNext() {
    commit(next.getAndIncrement());
  }

  /** Commits from many threads until there are {@code total} files. */
  WaitTimes commitMany(int total, IntConsumer progress)
      throws InterruptedException, ExecutionException {
    var times = new WaitTimes();
    Callable<Void> caller =
        () -> {
          for (int number; (number = next.getAndUpdate(n -> Math.min(n + 1, total))) < total; ) {
            long start = System.nanoTime();
            commit(number);
            times.record(start, System.nanoTime());
            if (number % PAGE == 0) {
              progress.accept(number);
            }
          }
          return null;
        };
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Void> done : threads.invokeAll(Collections.nCopies(CALLERS, caller))) {
        done.get();
      }
    }
    return times;
  }

  Segment lookUp(int number) {
    var request = LookupRequest.newBuilder().setPath(pathOf(number)).build();
    return catalog.call(CatalogGrpc.getLookupMethod(), request, patience).getFile();
  }

  /** That exactly the committed names are there, and that a sample is as it was committed. */
  void check(Violations violations) {
    var missing = new HashSet<String>();
    IntStream.range(0, committed()).forEach(number -> missing.add(pathOf(number)));
    for (List<String> page = listAfter(""); !page.isEmpty(); page = listAfter(page.getLast())) {
      page.stream()
          .filter(path -> !missing.remove(path))
          .forEach(path -> violations.add("the catalog lists " + path + ", which nobody made"));
    }
    missing.forEach(path -> violations.add("the catalog has lost " + path));
    new SplittableRandom(seed)
        .ints(LOOKUPS_IN_A_CHECK, 0, committed())
        .filter(number -> !lookUp(number).equals(fileOf(number)))
        .forEach(number -> violations.add("the catalog has changed " + pathOf(number)));
  }

  private void commit(int number) {
    var request = CommitFileRequest.newBuilder().setPath(pathOf(number)).setFile(fileOf(number));
    Outcome outcome =
        catalog.call(CatalogGrpc.getCommitFileMethod(), request.build(), patience).getOutcome();
    if (outcome != Outcome.OK) {
      throw new IllegalStateException("committing " + pathOf(number) + " ended in " + outcome);
    }
  }

  private List<String> listAfter(String after) {
    var request = ListRequest.newBuilder().setAfter(after).setLimit(PAGE).build();
    return catalog.call(CatalogGrpc.getListMethod(), request, patience).getPathsList();
  }

  private String pathOf(int number) {
    return StorageLayout.sortedFile(new SplittableRandom(seed - number).nextInt(240_000), number);
  }

  private Segment fileOf(int number) {
    var random = new SplittableRandom(seed + number);
    var file =
        Segment.newBuilder()
            .setId(Id.newBuilder().setEra(era).setRandom(random.nextLong()))
            .setSealed(Extent.newBuilder().setLength(random.nextLong(1, 1 << 27)).setEnd(700));
    random
        .ints(0, NODES)
        .distinct()
        .limit(3)
        .forEach(node -> file.addCopiesBuilder().setNode("imaginary-node-" + node));
    return file.build();
  }
}
