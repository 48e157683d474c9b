package io.refloat.protocol;

import io.grpc.Status;
import io.refloat.environment.Environment;
import io.refloat.environment.Timeouts;
import io.refloat.protocol.control.Addressee;
import io.refloat.protocol.control.Bequest;
import io.refloat.protocol.control.CommandRequest;
import io.refloat.protocol.control.Open;
import io.refloat.protocol.control.PrepareReply;
import io.refloat.protocol.control.PrepareRequest;
import io.refloat.protocol.control.ShardCommand;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The opens that a server has been sent ahead of a fence, so that the command which follows the
 * fence need only name them. A draft has no epochs, and so can open nothing. For any thread.
 */
public final class DraftedOpens {
  /** Without the message itself, whose first hash code loads protobuf's reflection. */
  private record Key(long generation, long incarnation, long draft) {
    Key(Addressee to, long draft) {
      this(to.getGeneration(), to.getIncarnation(), draft);
    }

    static Key ofStandby(Addressee to, long draft) {
      return new Key(0, to.getIncarnation(), draft);
    }
  }

  private final Map<Key, List<ShardCommand>> drafts = new ConcurrentHashMap<>();
  private final Environment environment;
  private final Duration keptFor;

  public DraftedOpens(Environment environment, Timeouts timeouts) {
    this.environment = environment;
    this.keptFor = timeouts.longestGrace();
  }

  /** The request with ordinary opens in place of packed ones. */
  public static PrepareRequest unpack(PrepareRequest request) {
    return request.getOpensList().stream().noneMatch(ShardCommand::hasPackedOpen)
        ? request
        : request.toBuilder().clearOpens().addAllOpens(unpack(request.getOpensList())).build();
  }

  private static List<ShardCommand> unpack(List<ShardCommand> commands) {
    return commands.stream().map(PackedOpens::unpack).toList();
  }

  /** Keeps the request's opens, if it has any. */
  public PrepareReply keep(PrepareRequest request) {
    Key key =
        request.getDraft() != 0
            ? new Key(request.getTo(), request.getDraft())
            : Key.ofStandby(request.getTo(), request.getStandbyDraft());
    if (key.draft() != 0) {
      drafts.put(key, request.getOpensList());
      environment.after(keptFor, () -> drafts.remove(key));
    }
    return PrepareReply.newBuilder().setKeepsDraft(key.draft() != 0).build();
  }

  /**
   * The request with the commands that it stands for, none of them packed. Throws NOT_FOUND if
   * those are not here.
   */
  public CommandRequest expand(CommandRequest request) {
    return find(request)
        .orElseThrow(
            () -> Status.NOT_FOUND.withDescription("the draft is not here").asRuntimeException());
  }

  /** The same, but empty if those are not here. */
  public Optional<CommandRequest> find(CommandRequest request) {
    if (request.getDraft() != 0) {
      return Optional.ofNullable(drafts.get(new Key(request.getTo(), request.getDraft())))
          .or(
              () ->
                  Optional.ofNullable(
                      drafts.get(Key.ofStandby(request.getTo(), request.getDraft()))))
          .map(opens -> spellOut(request, unpack(opens)));
    }
    List<ShardCommand> commands = request.getCommandsList();
    return Optional.of(
        commands.stream().noneMatch(ShardCommand::hasPackedOpen)
            ? request
            : request.toBuilder().clearCommands().addAllCommands(unpack(commands)).build());
  }

  /** The request with {@code opens} in place of their name. */
  public static CommandRequest spellOut(CommandRequest request, List<ShardCommand> opens) {
    CommandRequest.Builder whole = request.toBuilder().clearDraft().clearFirstEpoch();
    long epoch = request.getFirstEpoch();
    for (ShardCommand open : opens) {
      whole.addCommands(open.toBuilder().setEpoch(epoch++));
    }
    return whole.build();
  }

  /** The request with just what is to be read ahead. */
  public static PrepareRequest withoutDraft(PrepareRequest request) {
    PrepareRequest.Builder reads =
        request.toBuilder().clearOpens().clearDraft().clearStandbyDraft();
    for (ShardCommand command : request.getOpensList()) {
      Open open = command.getOpen();
      for (Bequest bequest : open.getBequestsList()) {
        if (bequest.getDeadIncarnation() == request.getOwner()) {
          reads
              .addEpochsBuilder()
              .setEpoch(bequest.getEpoch())
              .setFlushedThrough(bequest.getFlushedThrough());
        }
      }
      open.getFilesList().stream().filter(it -> !it.getGivenUp()).forEach(reads::addFiles);
    }
    return reads.build();
  }
}
