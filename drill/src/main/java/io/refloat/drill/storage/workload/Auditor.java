package io.refloat.drill.storage.workload;

import io.refloat.storage.FileReader;
import io.refloat.storage.LogReader;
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
        found.isEmpty()
            || (session.ledger().isInDoubt(stored.path()) && isNew(found.get(), stored)),
        "it can be opened after it was deleted");
  }

  /** Whether it is what a late call would have made: an empty log, or another author's file. */
  private boolean isNew(Object found, Stored deleted) throws InterruptedException {
    return switch (deleted) {
      case WrittenLog _ -> !(found instanceof LogReader.Entries);
      case CommittedFile file -> {
        var reader = (FileReader) found;
        ByteBuffer bytes = session.patience().insist(() -> reader.read(0, (int) reader.length()));
        yield !bytes.equals(ByteBuffer.wrap(Contents.file(file.path(), file.author())));
      }
    };
  }
}
