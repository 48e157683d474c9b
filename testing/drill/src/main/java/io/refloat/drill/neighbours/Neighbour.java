package io.refloat.drill.neighbours;

import io.refloat.drill.load.Job;
import java.util.List;
import java.util.stream.Stream;

/** One case of the drill. Its text is how it is written on a command line. */
public sealed interface Neighbour {
  Neighbour RACK_LOSS = new RackLoss();

  List<Neighbour> ALL =
      Stream.concat(
              Stream.of(Job.values())
                  .flatMap(job -> Stream.of(new Alone(job, false), new Alone(job, true))),
              Stream.of(RACK_LOSS))
          .toList();

  /** One job, in the table of the well-behaved callers or in another. */
  record Alone(Job job, boolean sharesTheTable) implements Neighbour {
    @Override
    public String toString() {
      return job + (sharesTheTable ? "/same-table" : "/other-table");
    }
  }

  /** All jobs at once, and a rack that is lost amid them. */
  record RackLoss() implements Neighbour {
    @Override
    public String toString() {
      return "all/rack-loss";
    }
  }

  /** The cases with these names. The name of a job stands for both of its cases. */
  static List<Neighbour> named(List<String> names) {
    for (String name : names) {
      if (ALL.stream().noneMatch(it -> it.answersTo(name))) {
        throw new IllegalArgumentException(
            "there is no case '%s'; there are %s".formatted(name, ALL));
      }
    }
    return ALL.stream().filter(it -> names.stream().anyMatch(it::answersTo)).toList();
  }

  private boolean answersTo(String name) {
    return name.equals(toString()) || (this instanceof Alone it && name.equals(it.job.toString()));
  }
}
