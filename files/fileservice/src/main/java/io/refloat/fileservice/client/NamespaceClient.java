package io.refloat.fileservice.client;

import io.grpc.MethodDescriptor;
import io.refloat.fileservice.catalog.client.CatalogClient;
import io.refloat.protocol.files.AcceptCutOffRequest;
import io.refloat.protocol.files.AddSegmentsRequest;
import io.refloat.protocol.files.AdvanceGenerationRequest;
import io.refloat.protocol.files.CatalogGrpc;
import io.refloat.protocol.files.ChangeFilesRequest;
import io.refloat.protocol.files.CommitFileRequest;
import io.refloat.protocol.files.CreateLogRequest;
import io.refloat.protocol.files.DeleteRequest;
import io.refloat.protocol.files.EntryReply;
import io.refloat.protocol.files.GenerationRequest;
import io.refloat.protocol.files.Id;
import io.refloat.protocol.files.ListLostReply;
import io.refloat.protocol.files.ListRequest;
import io.refloat.protocol.files.Log;
import io.refloat.protocol.files.LookupFilesRequest;
import io.refloat.protocol.files.LookupRequest;
import io.refloat.protocol.files.Outcome;
import io.refloat.protocol.files.SealRequest;
import io.refloat.protocol.files.Segment;
import io.refloat.protocol.files.TrimRequest;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import io.refloat.storage.StoragePath;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The catalog's calls as methods, with each refusal turned into a {@link StorageException}. */
record NamespaceClient(CatalogClient catalog, Duration patience) {
  static final int MAX_PAGE = 10_000;

  NamespaceClient within(Duration wait) {
    return new NamespaceClient(catalog, wait);
  }

  EntryReply lookUp(StoragePath path) {
    return call(
        CatalogGrpc.getLookupMethod(), LookupRequest.newBuilder().setPath(path.name()).build());
  }

  /** An entry for each path, in order. */
  List<EntryReply> lookUpFiles(List<StoragePath> paths) {
    var request = LookupFilesRequest.newBuilder();
    paths.forEach(path -> request.addPaths(path.name()));
    return call(CatalogGrpc.getLookupFilesMethod(), request.build()).getEntriesList();
  }

  Segment file(StoragePath path) {
    return fileIn(lookUp(path), path);
  }

  static Segment fileIn(EntryReply reply, StoragePath path) {
    if (!reply.hasFile()) {
      throw new StorageException(Reason.NOT_FOUND, "there is no file " + path);
    }
    return reply.getFile();
  }

  Log log(StoragePath path) {
    EntryReply reply = lookUp(path);
    if (!reply.hasLog()) {
      throw new StorageException(Reason.NOT_FOUND, "there is no log " + path);
    }
    return reply.getLog();
  }

  List<StoragePath> list(String prefix, String after, int limit) {
    var request = ListRequest.newBuilder().setPrefix(prefix).setAfter(after).setLimit(limit);
    return call(CatalogGrpc.getListMethod(), request.build()).getPathsList().stream()
        .map(StoragePath::new)
        .toList();
  }

  List<ListLostReply.Name> listLost(String after, int limit) {
    var request = ListRequest.newBuilder().setAfter(after).setLimit(Math.clamp(limit, 0, MAX_PAGE));
    return call(CatalogGrpc.getListLostMethod(), request.build()).getNamesList();
  }

  /** The file nodes that have given the catalog no sign of life for the whole wait. */
  List<String> silentNodes() {
    var request = ListRequest.newBuilder().setLimit(1).build();
    return call(CatalogGrpc.getListLostMethod(), request).getSilentList();
  }

  void acceptCutOff(String path) {
    call(
        CatalogGrpc.getAcceptCutOffMethod(),
        AcceptCutOffRequest.newBuilder().addPaths(path).build());
  }

  void commitFile(StoragePath path, Segment file) {
    var request = CommitFileRequest.newBuilder().setPath(path.name()).setFile(file);
    check(path, call(CatalogGrpc.getCommitFileMethod(), request.build()).getOutcome());
  }

  /**
   * In one command, so that the name is never left behind. A refusal of the commit is no failure.
   */
  void commitAndDelete(StoragePath path, Segment file) {
    var request = ChangeFilesRequest.newBuilder();
    request.addCommitsBuilder().setPath(path.name()).setFile(file);
    request.addDeletesBuilder().setPath(path.name()).setId(file.getId());
    call(CatalogGrpc.getChangeFilesMethod(), request.build());
  }

  void createLog(LogRef log) {
    var request = CreateLogRequest.newBuilder().setPath(log.path().name()).setLog(log.id());
    check(log.path(), call(CatalogGrpc.getCreateLogMethod(), request.build()).getOutcome());
  }

  /** False if the segment's id has expired, so that it can never be registered. */
  boolean addSegment(LogRef log, Segment segment) {
    var request =
        AddSegmentsRequest.newBuilder()
            .setPath(log.path().name())
            .setLog(log.id())
            .addSegments(segment);
    Outcome outcome = call(CatalogGrpc.getAddSegmentsMethod(), request.build()).getOutcome();
    if (outcome == Outcome.EXPIRED) {
      return false;
    }
    check(log.path(), outcome);
    return true;
  }

  void seal(LogRef log, List<Segment> sealed) {
    call(CatalogGrpc.getSealMethod(), sealRequest(log, sealed).setOmitLog(true).build());
  }

  void trim(LogRef log, long before) {
    var request =
        TrimRequest.newBuilder().setPath(log.path().name()).setLog(log.id()).setBefore(before);
    check(log.path(), call(CatalogGrpc.getTrimMethod(), request.build()).getOutcome());
  }

  void delete(StoragePath path, Id id) {
    var request = DeleteRequest.newBuilder().setPath(path.name()).setId(id);
    check(path, call(CatalogGrpc.getDeleteMethod(), request.build()).getOutcome());
  }

  /** Deletes those of the paths that are files, in two calls, and returns those that are logs. */
  List<StoragePath> deleteFilesAmong(List<StoragePath> paths) {
    var lookup = LookupFilesRequest.newBuilder().setLogsToo(true);
    paths.forEach(path -> lookup.addPaths(path.name()));
    List<EntryReply> entries =
        call(CatalogGrpc.getLookupFilesMethod(), lookup.build()).getEntriesList();
    var request = ChangeFilesRequest.newBuilder();
    var logs = new ArrayList<StoragePath>();
    for (int i = 0; i < paths.size(); i++) {
      EntryReply entry = entries.get(i);
      if (entry.hasFile()) {
        request.addDeletesBuilder().setPath(paths.get(i).name()).setId(entry.getFile().getId());
      } else if (entry.hasLog()) {
        logs.add(paths.get(i));
      }
    }
    if (request.getDeletesCount() > 0) {
      List<Outcome> outcomes =
          call(CatalogGrpc.getChangeFilesMethod(), request.build()).getOutcomesList();
      for (int i = 0; i < outcomes.size(); i++) {
        check(new StoragePath(request.getDeletes(i).getPath()), outcomes.get(i));
      }
    }
    return logs;
  }

  long generation(String counter) {
    var request = GenerationRequest.newBuilder().setCounter(counter);
    return call(CatalogGrpc.getGenerationMethod(), request.build()).getValue();
  }

  boolean advanceGeneration(String counter, long expected, long caller) {
    var request =
        AdvanceGenerationRequest.newBuilder()
            .setCounter(counter)
            .setExpected(expected)
            .setCaller(caller);
    return call(CatalogGrpc.getAdvanceGenerationMethod(), request.build()).getAdvanced();
  }

  static SealRequest.Builder sealRequest(LogRef log, List<Segment> sealed) {
    return SealRequest.newBuilder()
        .setPath(log.path().name())
        .setLog(log.id())
        .addAllSegments(sealed);
  }

  <Q, R> R call(MethodDescriptor<Q, R> method, Q request) {
    return catalog.call(method, request, patience);
  }

  static void check(StoragePath path, Outcome outcome) {
    if (outcome == Outcome.OK) {
      return;
    }
    throw switch (outcome) {
      case ALREADY_EXISTS ->
          new StorageException(Reason.ALREADY_EXISTS, "the name " + path + " is taken");
      case FENCED -> new StorageException(Reason.FENCED, "log " + path + " has been fenced");
      default ->
          new StorageException(
              Reason.UNAVAILABLE, "the catalog answered " + outcome + " for " + path);
    };
  }
}
