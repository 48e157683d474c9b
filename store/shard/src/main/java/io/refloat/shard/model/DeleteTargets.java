package io.refloat.shard.model;

import java.util.List;

/**
 * What a change's deletes by time have found in its row. Timestamps are as the table stores them.
 *
 * @param newest for each {@link Mutation.DeleteNewest} that has one, its version without the value.
 *     Those of a column come newest first
 * @param dead further ranges to delete, in which no version is to be left. They have those that
 *     were past a limit, and would otherwise move up into the places of deleted ones
 */
public record DeleteTargets(List<ResultCell> newest, List<Dead> dead) {
  public static final DeleteTargets NONE = new DeleteTargets(List.of(), List.of());

  public record Dead(Column column, TimeRange times) {}
}
