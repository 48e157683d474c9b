package io.refloat.procedure.log;

import io.refloat.storage.LostData;
import io.refloat.storage.SharedStorage;
import io.refloat.storage.StoragePath;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The names under one directory of shared storage, which is also the name of its counter. */
public record ProcedureLogPaths(StoragePath directory) {
  public static final ProcedureLogPaths DEFAULT =
      new ProcedureLogPaths(new StoragePath("procedures"));

  private static final int PAGE = 1000;

  public String counter() {
    return directory.name();
  }

  public StoragePath log(long generation) {
    return numbered("/log/", generation);
  }

  /** Has the same entries as the generation's log, if the generation has it at all. */
  public StoragePath twin(long generation) {
    return numbered("/twin/", generation);
  }

  /** Its log, and then its twin. */
  public List<StoragePath> logsOf(long generation) {
    return List.of(log(generation), twin(generation));
  }

  /** The snapshot of the first {@code index} entries, which is the same whoever writes it. */
  public StoragePath snapshot(long index) {
    return numbered("/snapshot/", index);
  }

  /** The generations that have a log, rising. */
  public List<Long> logs(SharedStorage storage) {
    return numbers(names(storage, "/log/"), "");
  }

  /** The generations that have a twin, rising. */
  public List<Long> twins(SharedStorage storage) {
    return numbers(names(storage, "/twin/"), "");
  }

  /** The indexes whose snapshot is a file, rising. */
  public List<Long> snapshots(SharedStorage storage) {
    return numbers(names(storage, "/snapshot/"), "");
  }

  /** Some of the logs and snapshots that storage has lost, or none if it knows of no loss. */
  public List<StoragePath> lost(SharedStorage storage) {
    return storage.listLost(directory + "/", PAGE).stream()
        .filter(it -> it.cutOff().isEmpty() || !it.entries().isEmpty())
        .map(LostData::path)
        .filter(path -> path.name().startsWith(directory + "/"))
        .toList();
  }

  /** One form of the snapshot of so many entries. */
  record Snapshot(long index, SnapshotForm form, StoragePath path) {}

  Snapshot snapshot(long index, SnapshotForm form) {
    return new Snapshot(index, form, new StoragePath(snapshot(index) + form.suffix));
  }

  /** The oldest first. */
  List<Snapshot> snapshotsOfEveryForm(SharedStorage storage) {
    List<String> names = names(storage, "/snapshot/");
    return Stream.of(SnapshotForm.values())
        .flatMap(form -> numbers(names, form.suffix).stream().map(index -> snapshot(index, form)))
        .sorted(Comparator.comparingLong(Snapshot::index))
        .toList();
  }

  private StoragePath numbered(String folder, long number) {
    return new StoragePath(directory + folder + String.format(Locale.ROOT, "%018d", number));
  }

  private static List<Long> numbers(List<String> names, String suffix) {
    return names.stream()
        .filter(name -> name.matches("\\d{18}" + Pattern.quote(suffix)))
        .map(name -> Long.parseLong(name.substring(0, name.length() - suffix.length())))
        .toList();
  }

  private List<String> names(SharedStorage storage, String folder) {
    String prefix = directory + folder;
    var names = new ArrayList<String>();
    List<StoragePath> page = storage.list(prefix, "", PAGE);
    while (true) {
      page.forEach(path -> names.add(path.name().substring(prefix.length())));
      if (page.size() < PAGE) {
        return names;
      }
      page = storage.list(prefix, page.getLast().name(), PAGE);
    }
  }
}
