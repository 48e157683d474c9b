package io.refloat.storage;

import java.util.List;

/**
 * A stretch of a {@linkplain SharedStorage#salvageFile lost file} that live disks still have: the
 * bytes of {@code file} from {@code start} up to but not including {@code end}.
 */
public record FileRemains(FileReader file, long start, long end) {
  /** Whether all of those bytes are left. */
  public static boolean cover(List<FileRemains> remains, long from, long to) {
    return remains.stream().anyMatch(it -> it.start <= from && to <= it.end);
  }

  public static List<FileRemains> allOf(FileReader file) {
    return List.of(new FileRemains(file, 0, file.length()));
  }
}
