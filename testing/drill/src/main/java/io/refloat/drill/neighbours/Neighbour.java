package io.refloat.drill.neighbours;

import io.refloat.drill.load.Job;
import java.util.List;
import java.util.stream.Stream;

/** One case of the drill: a job, in the table of the well-behaved callers or in another. */
public record Neighbour(Job job, boolean sharesTheTable) {
  public static final List<Neighbour> ALL =
      Stream.of(Job.values())
          .flatMap(job -> Stream.of(new Neighbour(job, false), new Neighbour(job, true)))
          .toList();

  /** The cases with these names. The name of a job stands for both of its cases. */
  public static List<Neighbour> named(List<String> names) {
    for (String name : names) {
      if (ALL.stream().noneMatch(it -> it.answersTo(name))) {
        throw new IllegalArgumentException(
            "there is no case '%s'; there are %s".formatted(name, ALL));
      }
    }
    return ALL.stream().filter(it -> names.stream().anyMatch(it::answersTo)).toList();
  }

  private boolean answersTo(String name) {
    return name.equals(toString()) || name.equals(job.toString());
  }

  /** As it is written on a command line. */
  @Override
  public String toString() {
    return job + (sharesTheTable ? "/same-table" : "/other-table");
  }
}
