package io.refloat.coordinator.operations;

import io.refloat.coordinator.state.ClusterState;
import io.refloat.coordinator.state.ServerState;
import io.refloat.coordinator.state.TableDescriptor;
import io.refloat.coordinator.state.TableState;
import io.refloat.protocol.UndoNames;
import java.util.Optional;
import java.util.stream.Stream;

/** Why an operation cannot be done, in one line for whoever asked. */
public record Refusal(Kind kind, String message) {
  static final String UNDO_IS_LIMITED =
      "what is kept for undo goes after a day, or sooner if an operator deletes it, and --purge keeps nothing";

  private static final String ON_ARRIVAL = "refused as ";
  private static final String IN_TURN = "ruled out as ";

  /** What sort of mistake it was. */
  public enum Kind {
    INVALID,
    NOT_FOUND,
    ALREADY_EXISTS,
    UNMET_CONDITION
  }

  /** As it is kept with the operation, so that each copy of the request gets the same answer. */
  public String asReason() {
    return prefixOf(ON_ARRIVAL, kind) + message;
  }

  /** The inverse of {@link #asReason}. */
  public static Optional<Refusal> inReason(String reason) {
    return parse(ON_ARRIVAL, reason);
  }

  /** As it is kept with an operation that was accepted, and is ruled out when its turn comes. */
  String asReasonInTurn() {
    return prefixOf(IN_TURN, kind) + message;
  }

  /** The inverse of {@link #asReasonInTurn}. */
  public static Optional<Refusal> inReasonInTurn(String reason) {
    return parse(IN_TURN, reason);
  }

  private static Optional<Refusal> parse(String when, String reason) {
    return Stream.of(Kind.values())
        .filter(it -> reason.startsWith(prefixOf(when, it)))
        .findFirst()
        .map(it -> new Refusal(it, reason.substring(prefixOf(when, it).length())));
  }

  private static String prefixOf(String when, Kind kind) {
    return when + kind + ": ";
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

  public static Optional<Refusal> ifTableExists(ClusterState state, String table) {
    return when(
        unlessTableExists(state, table).isEmpty(),
        Kind.ALREADY_EXISTS,
        "table '" + table + "' already exists");
  }

  public static Optional<Refusal> unlessSnapshotExists(ClusterState state, String name) {
    String hint = name.startsWith(UndoNames.PREFIX) ? ": " + UNDO_IS_LIMITED : "";
    return when(
        state.snapshots().named(name).isEmpty(),
        Kind.NOT_FOUND,
        "there is no snapshot '" + name + "'" + hint);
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
