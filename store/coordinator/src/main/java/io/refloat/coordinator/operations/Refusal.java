package io.refloat.coordinator.operations;

import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.ServerState;
import io.refloat.coordinator.state.TableDescriptor;
import io.refloat.coordinator.state.TableState;
import java.util.Optional;

/** Why an operation cannot be done, in one line for whoever asked. */
public record Refusal(Kind kind, String message) {
  /** What sort of mistake it was. */
  public enum Kind {
    INVALID,
    NOT_FOUND,
    ALREADY_EXISTS
  }

  static Optional<Refusal> when(boolean refused, Kind kind, String message) {
    return refused ? Optional.of(new Refusal(kind, message)) : Optional.empty();
  }

  static Optional<Refusal> unlessTableExists(ClusterState state, String table) {
    boolean serves =
        state
            .tableNamed(table)
            .filter(found -> found.stage() == TableState.Stage.SERVING)
            .isPresent();
    return when(!serves, Kind.NOT_FOUND, "there is no table '" + table + "'");
  }

  static Optional<Refusal> unlessFamilyExists(TableDescriptor schema, String family) {
    String message = "table '" + schema.name() + "' has no family '" + family + "'";
    return when(!schema.hasFamily(family), Kind.NOT_FOUND, message);
  }

  static Optional<Refusal> unlessServerLives(ClusterState state, String server) {
    boolean live =
        state
            .servers()
            .named(server)
            .filter(it -> it.stage() == ServerState.Stage.LIVE)
            .isPresent();
    return when(!live, Kind.NOT_FOUND, "there is no live server '" + server + "'");
  }
}
