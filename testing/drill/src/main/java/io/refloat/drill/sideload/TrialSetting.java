package io.refloat.drill.sideload;

import io.refloat.client.RefloatClient;
import io.refloat.drill.load.Setbacks;
import io.refloat.environment.Environment;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * What one trial of operations works with.
 *
 * @param table with which the names of its tables, snapshots and backups begin
 * @param faultsHaveBegun until they have, nothing excuses a rollback. They go on until the last
 *     trial has begun
 */
public record TrialSetting(
    Environment environment,
    RefloatClient client,
    String table,
    RandomGenerator random,
    Setbacks setbacks,
    BooleanSupplier faultsHaveBegun) {}
