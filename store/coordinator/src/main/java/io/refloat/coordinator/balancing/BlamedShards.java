package io.refloat.coordinator.balancing;

import io.refloat.coordinator.state.ShardId;
import io.refloat.environment.Environment;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Notices that slowness follows a shard from server to server, as it does if the shard's requests
 * are few but dear. Emptying one more would only pass the trouble on. It belongs to the core's
 * thread. See journal/bugs/slowness-followed-a-shard.md.
 */
final class BlamedShards {
  /** One slow server's shards go to nearly all the others, so one proves nothing. */
  private static final int SERVERS_THAT_PROVE_IT = 2;

  private static final Duration MEMORY = Duration.ofMinutes(10);

  private record Held(Set<ShardId> shards, long nanos) {}

  private final Environment environment;

  /** What servers had when they were last found slow, by their names. */
  private final Map<String, Held> byServer = new HashMap<>();

  BlamedShards(Environment environment) {
    this.environment = environment;
  }

  /** One that is slow even with no shards thereby clears those that it had. */
  void foundSlow(String server, Collection<ShardId> shards) {
    byServer.put(server, new Held(Set.copyOf(shards), environment.nanos()));
  }

  /** Whether one of a slow server's shards is to blame. That is remembered for as long as it is. */
  boolean anyExplains(Collection<ShardId> shards) {
    byServer.values().removeIf(it -> environment.since(it.nanos).compareTo(MEMORY) > 0);
    for (ShardId shard : shards) {
      List<Map.Entry<String, Held>> slowed =
          byServer.entrySet().stream().filter(it -> it.getValue().shards.contains(shard)).toList();
      if (slowed.size() >= SERVERS_THAT_PROVE_IT) {
        slowed.forEach(it -> it.setValue(new Held(it.getValue().shards, environment.nanos())));
        return true;
      }
    }
    return false;
  }
}
