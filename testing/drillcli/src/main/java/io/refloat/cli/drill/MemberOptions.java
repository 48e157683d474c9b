package io.refloat.cli.drill;

import static java.util.Objects.requireNonNullElse;

import io.refloat.cli.frame.CommandFailure;
import io.refloat.drill.members.Roster;
import io.refloat.drill.stage.Remote;
import io.refloat.drill.stage.Shape;
import io.refloat.protocol.Address;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** For a drill on a cluster that is given by its coordinators' addresses. */
final class MemberOptions {
  @Option(
      names = "--servers",
      paramLabel = "N",
      description =
          "With --cluster HOST:PORT,...: how many servers it has. Each gets the shape's shards and"
              + " load for one server. Default: the shape's.")
  private @Nullable Integer servers;

  @Option(
      names = "--members",
      split = ",",
      paramLabel = "HOST:PORT",
      description =
          "The machines that share the load, and where each listens. Run the same command on all,"
              + " with the same --seed.")
  private List<Address> members = new ArrayList<>();

  @Option(
      names = "--member",
      paramLabel = "I",
      description = "Which of --members this one is, from 0.")
  private @Nullable Integer member;

  /** Takes the coordinators, if the user gave addresses. */
  Optional<Remote> remote(Optional<List<Address>> coordinators, Shape shape, Path scratch) {
    if (coordinators.isEmpty() && (servers != null || member != null || !members.isEmpty())) {
      throw new CommandFailure("--servers and --members need --cluster HOST:PORT,...");
    }
    if (members.isEmpty() != (member == null)) {
      throw new CommandFailure("give --members and --member together");
    }
    // A machine may know its own name only as loopback.
    boolean apart = !Roster.areOfOneMachine(members);
    var roster = new Roster(members, requireNonNullElse(member, 0), apart);
    return coordinators.map(
        them -> new Remote(them, requireNonNullElse(servers, shape.servers()), roster, scratch));
  }
}
