package io.refloat.storage;

import java.util.List;

/**
 * A stretch of a {@linkplain SharedStorage#salvageFile lost file} that live disks still have: the
 * bytes of {@code file} from {@code start} up to but not including {@code end}.
 */
public record FileRemains(FileReader file, long start, long end) {
  public static List<FileRemains> allOf(FileReader file) {
    return List.of(new FileRemains(file, 0, file.length()));
  }
}
