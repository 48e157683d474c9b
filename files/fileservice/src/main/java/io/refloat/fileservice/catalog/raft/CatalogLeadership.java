package io.refloat.fileservice.catalog.raft;

import com.google.protobuf.MessageLite;
import io.refloat.fileservice.catalog.disk.VoterSet;
import io.refloat.fileservice.catalog.state.CatalogChange;
import io.refloat.fileservice.catalog.state.CatalogState;
import io.refloat.protocol.Address;
import io.refloat.protocol.files.group.Command;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * This member's right to change and read the catalog, for one term. Once the term is over every
 * future fails with {@code UNAVAILABLE}, and no command has any further effect.
 */
public interface CatalogLeadership {
  /** Whether we lead as far as we know. Only {@link #confirm} proves it. */
  boolean holds();

  /** Holds only committed changes, but may lack a later leader's until {@link #confirm}. */
  CatalogState state();

  VoterSet roster();

  /**
   * Logs and applies a command, and gives the reply of its {@link CatalogChange}. May block for a
   * moment. The future ends only when the command has been applied, was never logged, or the term
   * is over.
   *
   * @throws IllegalArgumentException if the command is malformed
   */
  CompletableFuture<MessageLite> submit(Command.Builder draft);

  /**
   * Completes once a majority, asked after this call, knows of no later term. A read of {@link
   * #state} that follows is linearizable. No clock is trusted, and concurrent calls share a round.
   */
  CompletableFuture<Void> confirm();

  /** The term of a member that has joined. */
  CompletableFuture<Long> termOf(Address member);

  /** Changes the members, if they are still {@code expected}. New ones must be running. */
  CompletableFuture<Void> changeMembers(List<Address> expected, List<Address> members);
}
