package io.refloat.fileservice.client;

import io.refloat.environment.ClusterVersion;
import io.refloat.environment.Environment;
import io.refloat.environment.SilentNodes;
import io.refloat.environment.Timeouts;
import io.refloat.environment.clock.ClockReading;
import io.refloat.fileservice.catalog.client.CatalogClient;
import io.refloat.fileservice.catalog.state.VersionCounter;
import io.refloat.fileservice.segment.FrameRange;
import io.refloat.fileservice.segment.SegmentId;
import io.refloat.protocol.Address;
import io.refloat.protocol.GrpcNetwork;
import io.refloat.protocol.Network;
import io.refloat.protocol.files.CatalogAdminGrpc;
import io.refloat.protocol.files.CatalogStatus;
import io.refloat.protocol.files.CatalogStatusRequest;
import io.refloat.protocol.files.EntryReply;
import io.refloat.protocol.files.Id;
import io.refloat.protocol.files.ListLostReply;
import io.refloat.protocol.files.Log;
import io.refloat.protocol.files.Retirement;
import io.refloat.protocol.files.Segment;
import io.refloat.storage.FencedLog;
import io.refloat.storage.FileReader;
import io.refloat.storage.FileRemains;
import io.refloat.storage.FileWriter;
import io.refloat.storage.Locator;
import io.refloat.storage.LogReader;
import io.refloat.storage.LogWriter;
import io.refloat.storage.LossConsent;
import io.refloat.storage.LostData;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.Side;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import io.refloat.storage.StorageNode;
import io.refloat.storage.StoragePath;
import io.refloat.storage.StorageSpace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * A client of the file service. Connecting asks nobody; the first call that needs an answer waits.
 */
public final class FileService implements SharedStorage {
  private static final Logger logger = LoggerFactory.getLogger(FileService.class);
  private static final Duration SLOW_FENCE = Duration.ofMillis(30);
  private static final int LOST_PAGE = 4096;

  /** A page in which to look for one lost name, which thousands of salvages may each do. */
  private static final int NEIGHBOURS = 32;

  private final CompletableFuture<@Nullable Void> closed = new CompletableFuture<>();
  private final List<String> addresses;
  private final NodeDirectory nodes;
  private final NamespaceClient names;
  private final FileLookups lookups;
  private final Retries retries;
  private final FenceCalls fences;
  private final FollowedLengths followed;
  private final Sealer sealer;

  private FileService(
      List<Address> catalogMembers,
      Duration patience,
      Timeouts timeouts,
      Network network,
      Environment environment) {
    addresses = catalogMembers.stream().map(Address::toString).toList();
    var catalog =
        new CatalogClient(
            network, environment, catalogMembers, CatalogClient.ANY_CATALOG, timeouts);
    nodes = new NodeDirectory(environment, network, catalog, patience, timeouts);
    names = new NamespaceClient(catalog, patience);
    lookups = new FileLookups(environment, names);
    retries = new Retries(environment, patience);
    fences = new FenceCalls(nodes, names);
    followed = new FollowedLengths(nodes, names);
    sealer = new Sealer(nodes, names, fences, followed);
  }

  public static FileService connect(List<Address> catalogMembers) {
    return connect(catalogMembers, Timeouts.DEFAULT.storageOutage());
  }

  /**
   * A call is {@code UNAVAILABLE} after about {@code patience} of trouble. A log's writer, whose
   * failure is final, holds out for twice as long.
   */
  public static FileService connect(List<Address> catalogMembers, Duration patience) {
    var network = new GrpcNetwork();
    FileService service =
        connect(catalogMembers, patience, Timeouts.DEFAULT, network, Environment.system());
    service.closed().thenRun(network::close);
    return service;
  }

  /** For a node, whose metrics are in {@code environment}. */
  public static FileService connect(
      List<Address> catalogMembers, Timeouts timeouts, Network network, Environment environment) {
    return connect(catalogMembers, timeouts.storageOutage(), timeouts, network, environment);
  }

  /** Through a network that stays the caller's to close. */
  public static FileService connect(
      List<Address> catalogMembers,
      Duration patience,
      Timeouts timeouts,
      Network network,
      Environment environment) {
    return new FileService(catalogMembers, patience, timeouts, network, environment);
  }

  /** Completes at the end of {@link #close}. */
  public CompletionStage<@Nullable Void> closed() {
    return closed;
  }

  @Override
  public long clusterId() {
    return names.catalog().id(names.patience());
  }

  @Override
  public List<String> addresses() {
    return addresses;
  }

  @Override
  public long measureRoom() {
    return new RoomSurvey(nodes).measure();
  }

  @Override
  public StorageSpace space() {
    return nodes.freeSpace().space();
  }

  @Override
  public FileWriter createFile(StoragePath path) {
    return createFile(path, Side.ANY);
  }

  @Override
  public FileWriter createFile(StoragePath path, Side side) {
    return new ReplicatedFileWriter(
        nodes,
        names,
        retries,
        path,
        side,
        file -> new ReplicatedFileReader(nodes, lookups, retries, path, file));
  }

  @Override
  public FileReader openFile(StoragePath path) {
    return openFile(path, Locator.NONE);
  }

  @Override
  public FileReader openFile(StoragePath path, Locator locator) {
    Segment file = Locators.file(path, locator).orElseGet(() -> lookups.file(path));
    return new ReplicatedFileReader(nodes, lookups, retries, path, file);
  }

  @Override
  public LogWriter createLog(StoragePath path) {
    return createLog(path, Side.ANY);
  }

  @Override
  public LogWriter createLog(StoragePath path, Side side) {
    var log = new LogRef(path, nodes.newId().toProto());
    names.createLog(log);
    var writer =
        new ReplicatedLogWriter(nodes, names, log, side, retries.patience().multipliedBy(2));
    nodes.lease().cover(writer);
    return writer;
  }

  @Override
  public LogReader readLog(StoragePath path, long from) {
    if (from < 0) {
      throw new IllegalArgumentException("entries are numbered from 0, not " + from);
    }
    var chain = new SegmentChain(path, names.log(path));
    return new ChainReader(nodes, names, retries, followed, chain, from, Long.MAX_VALUE);
  }

  @Override
  public LogReader readSpan(StoragePath path, FencedLog.Span span) {
    var chain =
        new SegmentChain(path, Locators.log(path, span.locator()).orElseGet(() -> names.log(path)));
    return new ChainReader(nodes, names, retries, followed, chain, span.first(), span.end());
  }

  @Override
  public FencedLog fenceLog(StoragePath path) {
    return retries.call(() -> fenceOnce(path, false)).toFencedLog();
  }

  @Override
  public FencedLog fenceExistingLog(StoragePath path) {
    return retries.call(() -> fenceOnce(path, true)).toFencedLog();
  }

  /** With every segment sealed, the mark is all that is left to do. */
  @Override
  public List<FencedLog.Span> prepareFence(StoragePath path) {
    return fences
        .lookUp(path)
        .map(log -> new SegmentChain(path, log))
        .flatMap(chain -> sealer.seal(chain, chain.open()))
        .map(chain -> chain.sealedPart().spans())
        .orElse(List.of());
  }

  /**
   * Seals some open segments of a log without fencing it, so that they can be repaired. A writer
   * that is still alive moves on to another segment.
   */
  public void seal(StoragePath path, Log log, List<Segment> open) {
    sealer.seal(new SegmentChain(path, log), open);
  }

  /** Whether all live copies of an open segment answer, and that is too little to seal it. */
  public boolean isBeyondSealing(Segment open) {
    return sealer.isBeyondSealing(open);
  }

  @Override
  public Optional<String> whyWriterMayGoOn(StoragePath log) {
    return lostSegmentsOf(log).stream()
        .filter(it -> !it.hasSealed())
        .flatMap(it -> sealer.whyWriterMayGoOn(it).stream())
        .findFirst();
  }

  @Override
  public void acceptLoss(Set<StoragePath> paths, LossConsent consent) {
    var lost = new TreeMap<String, List<Segment>>();
    lostAmong(paths).forEach(it -> lost.put(it.getPath(), it.getSegmentsList()));
    // The list is in the leader's memory, and a restart since the order may have emptied it.
    paths.stream()
        .map(StoragePath::name)
        .sorted()
        .forEach(it -> lost.computeIfAbsent(it, this::segmentsOf));
    List<Segment> segments = lost.values().stream().flatMap(List::stream).toList();
    new GivenUpNodes(names).record(segments, consent.silentNodes(), nodes);
    new GivenUpSegments(names).record(lost, () -> nodes.newId().random());
    if (consent.writersAreOff()) {
      segments.stream()
          .filter(it -> !it.hasSealed())
          .forEach(new LeaseExpiry(nodes, names)::recordStopped);
    }
  }

  private List<Segment> segmentsOf(String path) {
    EntryReply entry = names.lookUp(new StoragePath(path));
    return entry.hasFile() ? List.of(entry.getFile()) : entry.getLog().getSegmentsList();
  }

  @Override
  public void acceptCutOff(Set<StoragePath> paths) {
    lostAmong(paths).stream()
        .filter(it -> it.getCutOffCount() > 0)
        .forEach(it -> names.acceptCutOff(it.getPath()));
  }

  private List<ListLostReply.Name> lostAmong(Set<StoragePath> paths) {
    var lost = new ArrayList<ListLostReply.Name>();
    List<ListLostReply.Name> page = names.listLost("", LOST_PAGE);
    while (!page.isEmpty()) {
      page.stream().filter(it -> paths.contains(new StoragePath(it.getPath()))).forEach(lost::add);
      page = names.listLost(page.getLast().getPath(), LOST_PAGE);
    }
    return lost;
  }

  @Override
  public Set<String> silentNodes() {
    return Set.copyOf(names.silentNodes());
  }

  @Override
  public FencedLog salvageLog(StoragePath path) {
    return retries.call(() -> salvageOnce(path));
  }

  @Override
  public List<FileRemains> salvageFile(StoragePath path) {
    return retries.call(() -> salvageFileOnce(path));
  }

  private List<FileRemains> salvageFileOnce(StoragePath path) {
    List<Segment> lost = lostSegmentsOf(path);
    if (lost.isEmpty()) {
      return SharedStorage.super.salvageFile(path);
    }
    var file = new ReplicatedFileReader(nodes, lookups, retries, path, lost.getFirst());
    return SegmentSalvage.of(path, lost.getFirst(), nodes, names).stretchesOf(file);
  }

  @Override
  public List<StoragePath> list(String prefix, String after, int limit) {
    var found = new ArrayList<StoragePath>();
    for (boolean more = limit > 0; more; ) {
      int wanted = Math.min(limit - found.size(), NamespaceClient.MAX_PAGE);
      List<StoragePath> page =
          names.list(prefix, found.isEmpty() ? after : found.getLast().name(), wanted);
      found.addAll(page);
      more = page.size() == wanted && found.size() < limit;
    }
    return List.copyOf(found);
  }

  @Override
  public List<LostData> listLost(String after, int limit) {
    return names.listLost(after, limit).stream()
        .map(
            name ->
                new LostData(
                    new StoragePath(name.getPath()),
                    name.getSegmentsList().stream().map(FileService::entriesOf).toList(),
                    name.getCutOffList().stream()
                        .map(it -> new LostData.Entries(it.getFirst(), it.getEnd()))
                        .toList()))
        .toList();
  }

  private static LostData.Entries entriesOf(Segment segment) {
    return segment.hasSealed()
        ? new LostData.Entries(segment.getSealed().getFirst(), segment.getSealed().getEnd())
        : LostData.Entries.ALL;
  }

  @Override
  public void delete(StoragePath path) {
    EntryReply entry = names.lookUp(path);
    if (entry.hasFile()) {
      names.delete(path, entry.getFile().getId());
    } else if (entry.hasLog()) {
      var chain = new SegmentChain(path, entry.getLog());
      if (!chain.isFinal()) {
        dropLostSegments(chain);
      }
      Optional<SegmentChain> fenced =
          chain.isFinal() ? Optional.of(chain) : retries.call(() -> fenceForDeletion(chain.ref()));
      fenced.ifPresent(it -> names.delete(path, it.log().getId()));
    }
  }

  @Override
  public long generation(String counter) {
    return names.generation(counter);
  }

  @Override
  public boolean advanceGeneration(String counter, long expected) {
    return names.advanceGeneration(counter, expected, nodes.newId().random());
  }

  @Override
  public List<StorageNode> nodes() {
    var request = CatalogStatusRequest.getDefaultInstance();
    CatalogStatus status =
        names.catalog().call(CatalogAdminGrpc.getStatusMethod(), request, names.patience());
    return Stream.concat(
            status.getMembersList().stream()
                .map(
                    member -> new StorageNode(member.getAddress(), "catalog", member.getAddress())),
            status.getFileNodesList().stream()
                .filter(node -> node.getRetirement() != Retirement.RETIRED)
                .map(
                    node ->
                        new StorageNode(node.getName(), StorageNode.FILE_NODE, node.getAddress())))
        .toList();
  }

  @Override
  public void hint(SilentNodes whole) {
    nodes.hint(whole);
    names.catalog().hint(whole);
    nodes.lease().writers().forEach(ReplicatedLogWriter::reconsider);
  }

  @Override
  public List<StorageNode> knownNodes() {
    return nodes.lastKnown().stream()
        .map(
            it ->
                new StorageNode(
                    it.name(), StorageNode.FILE_NODE, it.address().toString(), it.rack()))
        .toList();
  }

  @Override
  public void activate(ClusterVersion version) {
    long count = generation(VersionCounter.NAME);
    for (; version.isAfter(VersionCounter.versionAt(count)); count++) {
      advanceGeneration(VersionCounter.NAME, count); // or somebody else has
    }
    var _ = nodes.network().version().learn(version);
  }

  @Override
  public void probe() {
    nodes.requireFresh();
  }

  @Override
  public List<CompletableFuture<ClockReading>> readClocks(int most) {
    return nodes.clocks().read(most);
  }

  @Override
  public List<CompletableFuture<ClockReading>> readEveryClock() {
    return nodes.clocks().readAll();
  }

  @Override
  public void close() {
    nodes.lease().writers().forEach(LogWriter::close);
    followed.close();
    nodes.close();
    closed.complete(null);
  }

  /** No fence could get past them. The mark comes first, lest their writer go on in another. */
  private void dropLostSegments(SegmentChain doomed) {
    List<Segment> empty =
        lostSegmentsOf(doomed.path()).stream()
            .filter(doomed.open()::contains)
            .map(it -> OpenSegment.sealed(SegmentId.of(it.getId()), FrameRange.EMPTY, List.of()))
            .toList();
    if (!empty.isEmpty() && fences.markForDeletion(doomed.ref()).isPresent()) {
      names.seal(doomed.ref(), empty);
    }
  }

  private List<Segment> lostSegmentsOf(StoragePath path) {
    String name = path.name();
    String after = name.substring(0, name.length() - 1);
    while (after.compareTo(name) < 0) {
      List<ListLostReply.Name> page = names.listLost(after, NEIGHBOURS);
      for (ListLostReply.Name lost : page) {
        if (lost.getPath().equals(name)) {
          return lost.getSegmentsList();
        }
      }
      after = page.size() < NEIGHBOURS ? name : page.getLast().getPath();
    }
    return List.of();
  }

  private FencedLog salvageOnce(StoragePath path) {
    if (!names.lookUp(path).hasLog()) {
      return FencedLog.NOTHING;
    }
    var marked = new SegmentChain(path, fences.mark(path, false));
    List<Segment> lost = lostSegmentsOf(path);
    List<Id> lostIds = lost.stream().map(Segment::getId).toList();
    SegmentChain chain = requireFinal(marked, sealer.salvage(marked, lost));
    return chain.withGaps(
        0,
        it ->
            lostIds.contains(it.getId())
                ? SegmentSalvage.of(path, it, nodes, names).frames()
                : List.of(allOf(chain, it)));
  }

  /**
   * What was lost and is no longer listed may have been mended, or just forgotten. Only a read can
   * tell, and one that fails also has it listed again for the next attempt.
   */
  private FrameRange allOf(SegmentChain chain, Segment segment) {
    FrameRange all = SegmentChain.framesOf(segment);
    if (!all.isEmpty() && new GivenUpSegments(names).contains(segment)) {
      Locator locator = Locators.ofSpan(chain.path(), chain.log(), segment);
      var span = new FencedLog.Span(all.first(), all.end(), all.length(), locator);
      try (LogReader reader = readSpan(chain.path(), span)) {
        LogReader.Next next;
        do {
          next = reader.next(retries.patience());
        } while (!(next instanceof LogReader.End));
      }
    }
    return all;
  }

  private SegmentChain fenceOnce(StoragePath path, boolean mustExist) {
    long start = nodes.environment().nanos();
    var marked = new SegmentChain(path, fences.mark(path, mustExist));
    Duration marking = nodes.environment().since(start);
    SegmentChain sealed = marked.isFinal() ? marked : sealRest(marked);
    Duration took = nodes.environment().since(start);
    logger
        .atLevel(took.compareTo(SLOW_FENCE) > 0 ? Level.INFO : Level.DEBUG)
        .log(
            "Fenced {} in {} ms: {} to mark it, and the rest to seal {} segments",
            path,
            took.toMillis(),
            marking.toMillis(),
            marked.open().size());
    return sealed;
  }

  /** Empty if somebody else has deleted it. */
  private Optional<SegmentChain> fenceForDeletion(LogRef doomed) {
    return fences
        .markForDeletion(doomed)
        .map(log -> new SegmentChain(doomed.path(), log))
        .map(marked -> marked.isFinal() ? marked : sealRest(marked));
  }

  private SegmentChain sealRest(SegmentChain marked) {
    return requireFinal(marked, sealer.seal(marked, marked.open()));
  }

  private static SegmentChain requireFinal(SegmentChain marked, Optional<SegmentChain> sealed) {
    return sealed
        .filter(SegmentChain::isFinal)
        .orElseThrow(
            () ->
                new StorageException(
                    Reason.UNAVAILABLE,
                    marked.ref()
                        + " was deleted in mid-fence, or the catalog has passed over a seal"));
  }
}
