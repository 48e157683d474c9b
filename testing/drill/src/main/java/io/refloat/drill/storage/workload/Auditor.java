package io.refloat.drill.storage.workload;

import io.refloat.storage.FileReader;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StorageException.Reason;
import io.refloat.storage.StoragePath;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;

/** Goes back to what was stored earlier, to see that it is still there. */
record Auditor(Session session) {
  /** More than this are deleted, which bounds the disk that a long drill needs. */
  private static final int MOST_KEPT = 1_000;

  private static final int PAGE = 97;

  static void delete(Session session, SharedStorage storage, StoragePath path)
      throws InterruptedException {
    session
        .patience()
        .insist(
            () -> {
              storage.delete(path);
              return path;
            });
  }

  /** Checks one thing at random, and now and then deletes it. */
  void auditOne(SplittableRandom random) {
    Optional<Stored> taken = session.ledger().take(random);
    if (taken.isEmpty()) {
      return;
    }
    Stored stored = taken.get();
    session.check(
        stored.path(),
        () -> {
          stored.verify(session.anyClient(random), random);
          if (session.ledger().size() >= MOST_KEPT || random.nextInt(20) == 0) {
            delete(session, session.anyClient(random), stored.path());
            session.ledger().deleted(stored);
            verifyGone(session.anyClient(random), stored);
          } else {
            session.ledger().keep(stored);
          }
        });
  }

  void verifyListing(SharedStorage storage) throws InterruptedException {
    var listed = new ArrayList<StoragePath>();
    List<StoragePath> page;
    do {
      String after = listed.isEmpty() ? "" : listed.getLast().name();
      page = session.patience().insist(() -> storage.list(session.name() + "/", after, PAGE));
      listed.addAll(page);
    } while (!page.isEmpty());
    session.ledger().verifyListing(listed);
    for (Stored stored : session.ledger().deletedInDoubt()) {
      verifyGone(storage, stored);
    }
  }

  private void verifyGone(SharedStorage storage, Stored stored) throws InterruptedException {
    Optional<Object> found =
        session
            .patience()
            .insistUnless(
                Reason.NOT_FOUND,
                () ->
                    switch (stored) {
                      case CommittedFile file -> storage.openFile(file.path());
                      case WrittenLog log -> log.peek(storage);
                    });
    BrokenPromise.unless(
        found.isEmpty() || (session.ledger().isInDoubt(stored.path()) && isNew(storage, stored)),
        "it can be opened after it was deleted");
  }

  /** Whether it is what a late call would have made: an empty log, or the rival's file. */
  private boolean isNew(SharedStorage storage, Stored deleted) throws InterruptedException {
    Patience patience = session.patience();
    return switch (deleted) {
      case WrittenLog log -> patience.insist(() -> storage.fenceLog(log.path())).end() == 0;
      case CommittedFile file -> {
        var rivals = ByteBuffer.wrap(Contents.file(file.path(), FileRace.rivalOf(file.author())));
        // A late deletion may have removed it again.
        yield patience
            .insistUnless(Reason.NOT_FOUND, () -> readAll(storage.openFile(file.path())))
            .map(rivals::equals)
            .orElse(true);
      }
    };
  }

  private static ByteBuffer readAll(FileReader file) {
    return file.read(0, Math.toIntExact(file.length()));
  }
}
