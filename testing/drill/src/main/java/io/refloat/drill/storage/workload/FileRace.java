package io.refloat.drill.storage.workload;

import io.refloat.storage.FileWriter;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StorageException;
import io.refloat.storage.StorageException.Reason;
import io.refloat.storage.StoragePath;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;

/** Writers with different bytes race for one name, and some give up before they commit. */
final class FileRace {
  private final Session session;
  private final StoragePath path;
  private final List<CommittedFile> winners = new CopyOnWriteArrayList<>();
  private volatile boolean someoneLost;
  private volatile boolean someoneUnanswered;

  FileRace(Session session, StoragePath path) {
    this.session = session;
    this.path = path;
  }

  /** A race has at most two authors, 0 and 1. */
  static int rivalOf(int author) {
    return 1 - author;
  }

  void run(SplittableRandom random) throws InterruptedException {
    var writers = new ArrayList<Thread>();
    for (int authors = random.nextInt(1, 3); writers.size() < authors; ) {
      int author = writers.size();
      SplittableRandom own = random.split();
      writers.add(session.start(path, () -> write(author, own)));
    }
    for (Thread writer : writers) {
      writer.join();
    }
    BrokenPromise.unless(winners.size() <= 1, "two writers both committed it");
    if (someoneUnanswered) {
      session.ledger().doubt(path);
    }
    if (!winners.isEmpty()) {
      CommittedFile file = winners.getFirst();
      file.verify(session.anyClient(random), random);
      session.ledger().countAcknowledged();
      session.ledger().keep(file);
    } else if (!someoneUnanswered) {
      BrokenPromise.unless(!someoneLost, "its name was said to be taken, but nobody took it");
    }
  }

  private void write(int author, SplittableRandom random) {
    SharedStorage storage = session.anyClient(random);
    byte[] bytes = Contents.file(path, author);
    boolean committing = false;
    try (FileWriter writer = storage.createFile(path)) {
      for (int from = 0; from < bytes.length; ) {
        int length = random.nextInt(bytes.length - from) + 1;
        writer.write(ByteBuffer.wrap(bytes, from, length));
        from += length;
      }
      committing = random.nextInt(10) != 0;
      if (committing) {
        winners.add(new CommittedFile(session.patience(), path, author, writer.commit()));
      }
    } catch (StorageException e) {
      if (e.reason() == Reason.ALREADY_EXISTS) {
        someoneLost = true;
      } else if (e.reason() != Reason.UNAVAILABLE) {
        throw e;
      } else if (committing) {
        someoneUnanswered = true;
      }
    }
  }
}
