package io.refloat.server;

import io.refloat.environment.Environment;
import io.refloat.environment.SilenceFeed;
import io.refloat.protocol.ActiveCoordinator;
import io.refloat.protocol.Network;
import io.refloat.server.lifecycle.ServerClock;
import io.refloat.server.lifecycle.ServerCounters;
import io.refloat.server.lifecycle.Witnesses;
import io.refloat.server.scheduling.RequestScheduler;
import io.refloat.server.tenants.AccessChecks;
import io.refloat.server.tenants.KnownRules;
import io.refloat.shard.budget.MemoryBudget;
import io.refloat.storage.SharedStorage;

/** What a process gives to each of its incarnations. None of it holds the state of any shard. */
record ProcessContext(
    ServerSettings settings,
    Environment environment,
    Network network,
    SharedStorage storage,
    ActiveCoordinator coordinator,
    MemoryBudget budget,
    RequestScheduler scheduler,
    ServerClock clock,
    Witnesses witnesses,
    SilenceFeed silence,
    KnownRules rules,
    AccessChecks access,
    ServerCounters counters) {}
