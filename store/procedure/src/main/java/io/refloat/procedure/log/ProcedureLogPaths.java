package io.refloat.procedure.log;

import io.refloat.storage.SharedStorage;
import io.refloat.storage.StoragePath;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** The names under one directory of shared storage, which is also the name of its counter. */
public record ProcedureLogPaths(StoragePath directory) {
  private static final int PAGE = 1000;

  public String counter() {
    return directory.name();
  }

  public StoragePath log(long generation) {
    return numbered("/log/", generation);
  }

  /** The snapshot of the first {@code index} entries, which is the same whoever writes it. */
  public StoragePath snapshot(long index) {
    return numbered("/snapshot/", index);
  }

  /** The generations that have a log, rising. */
  public List<Long> logs(SharedStorage storage) {
    return numbers(storage, "/log/");
  }

  /** The indexes that have a snapshot, rising. */
  public List<Long> snapshots(SharedStorage storage) {
    return numbers(storage, "/snapshot/");
  }

  private StoragePath numbered(String folder, long number) {
    return new StoragePath(directory + folder + String.format(Locale.ROOT, "%018d", number));
  }

  private List<Long> numbers(SharedStorage storage, String folder) {
    String prefix = directory + folder;
    var numbers = new ArrayList<Long>();
    List<StoragePath> page = storage.list(prefix, "", PAGE);
    while (true) {
      page.stream()
          .map(path -> path.name().substring(prefix.length()))
          .filter(name -> name.matches("\\d{18}"))
          .forEach(name -> numbers.add(Long.parseLong(name)));
      if (page.size() < PAGE) {
        return numbers;
      }
      page = storage.list(prefix, page.getLast().name(), PAGE);
    }
  }
}
