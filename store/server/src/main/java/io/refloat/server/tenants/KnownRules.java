package io.refloat.server.tenants;

import io.refloat.protocol.tenants.RulesNews;
import io.refloat.protocol.tenants.RulesStamp;
import io.refloat.protocol.tenants.TenantRules;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The rules by which this process serves. They come with the answer to its joining, so before any
 * shard does. They never expire, and a late answer never takes them back. Thread-safe.
 */
public final class KnownRules {
  private static final Logger log = LoggerFactory.getLogger(KnownRules.class);

  private volatile TenantRules rules = TenantRules.getDefaultInstance();

  // Guarded by this.
  private final List<Consumer<TenantRules>> followers = new ArrayList<>();
  private long generation;

  /** Gives {@code follower} the present rules and all later ones, in order. It must not block. */
  public synchronized void follow(Consumer<TenantRules> follower) {
    followers.add(follower);
    follower.accept(rules);
  }

  /** Of rules that every follower has been given. */
  public RulesStamp stamp() {
    return rules.getStamp();
  }

  /** A later coordinator is believed even of a lower version, since its log is the authority. */
  public synchronized void learn(RulesNews news) {
    TenantRules told = news.getRules();
    if (news.getGeneration() < generation
        || (news.getGeneration() == generation
            && told.getStamp().getVersion() <= stamp().getVersion())) {
      return;
    }
    generation = news.getGeneration();
    if (!told.getStamp().equals(stamp())) {
      followers.forEach(it -> it.accept(told));
      rules = told;
      log.info("Serving by version {} of tenants' rules", stamp().getVersion());
    }
  }
}
