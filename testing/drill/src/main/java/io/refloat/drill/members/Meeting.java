package io.refloat.drill.members;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Preconditions;
import com.google.protobuf.BytesValue;
import com.google.protobuf.UnsafeByteOperations;
import io.refloat.drill.history.History;
import io.refloat.drill.history.Recorder;
import io.refloat.drill.history.Workers;
import io.refloat.drill.members.Wire.Claim;
import io.refloat.drill.members.Wire.Letter;
import io.refloat.drill.members.Wire.Page;
import io.refloat.environment.Environment;
import io.refloat.protocol.Network;
import io.refloat.protocol.Routes;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A team of several, over a network. */
final class Meeting implements Team, AutoCloseable {
  private static final Duration TO_ARRIVE = Duration.ofMinutes(2);
  private static final Duration FOR_A_PAGE = Duration.ofMinutes(1);

  /** Only a backstop: a member that fails says so, and one that dies goes silent. */
  private static final Duration FOR_A_STEP = Duration.ofMinutes(30);

  /** A map of 240,000 shards in one letter never reached twenty busy members before its timeout. */
  private static final int PIECE_BYTES = 512 << 10;

  private final Environment environment;
  private final Roster roster;
  private final Post post;
  private final Timekeeper clock;
  private final Network.Listener listener;
  private volatile History ownHistory = History.EMPTY;
  private int step;

  // Guarded by this:
  private final Map<Integer, Map<Claim, Integer>> tasksGiven = new HashMap<>();
  private @Nullable Thread runner;
  private @Nullable String givenUpFor;

  /** What a member has recorded: how many calls in each partition, and by how good a clock. */
  record Contents(List<Long> calls, long errorNanos) {}

  Meeting(Environment environment, Network network, Roster roster) {
    this.environment = environment;
    this.roster = roster;
    post = new Post(environment, network, roster);
    clock = new Timekeeper(environment, network, roster);
    listener = network.listen(roster.listenOn(), routes());
  }

  private Routes routes() {
    return new Routes()
        .add(Wire.TIME, member -> completedFuture(clock.answer(member)))
        .add(
            Wire.TELL,
            letter -> {
              post.receive(letter);
              return completedFuture(true);
            })
        .add(Wire.CLAIM, claim -> completedFuture(taskFor(claim)))
        .add(Wire.GIVE_UP, reason -> completedFuture(endFor(reason)))
        .addBlocking(
            Wire.HISTORY,
            environment,
            page ->
                BytesValue.of(
                    UnsafeByteOperations.unsafeWrap(
                        ownHistory.page(page.partition(), page.number()))));
  }

  <T> T run(Script<T> script) throws Exception {
    begin();
    try {
      exchange("the start", new byte[0], false, TO_ARRIVE);
      agree("who they are", roster.addresses().toString());
      clock.start(this::giveUp);
      return script.run(this);
    } catch (Exception e) {
      String earlier = leave();
      if (earlier != null) {
        throw new IllegalStateException(earlier, e);
      }
      giveUp(roster.nameOf(member()) + " failed: " + Objects.toString(e.getMessage(), "" + e));
      throw e;
    } finally {
      leave();
    }
  }

  private synchronized void begin() {
    runner = Thread.currentThread();
  }

  /** Stops being interrupted, and gives the reason if it may have been. */
  private synchronized @Nullable String leave() {
    runner = null;
    if (givenUpFor != null) {
      Thread.interrupted();
    }
    return givenUpFor;
  }

  private void giveUp(String reason) {
    post.tellOthers(Wire.GIVE_UP, reason);
    endFor(reason);
  }

  private synchronized boolean endFor(String reason) {
    if (givenUpFor == null) {
      givenUpFor = reason;
      if (runner != null) {
        runner.interrupt();
      }
    }
    return true;
  }

  @Override
  public int size() {
    return roster.addresses().size();
  }

  @Override
  public int member() {
    return roster.member();
  }

  @Override
  public long nanos() {
    return clock.nanos();
  }

  @Override
  public Duration clockError() {
    return clock.error();
  }

  @Override
  public int waiting() {
    return post.early();
  }

  @Override
  public Optional<String> awaited() {
    return post.awaited();
  }

  @Override
  public <T> List<T> gather(String topic, Class<T> type, List<T> own) throws InterruptedException {
    byte[] bytes = Wire.write(own);
    List<ByteArrayOutputStream> lists =
        Stream.generate(ByteArrayOutputStream::new).limit(size()).toList();
    int sent = 0;
    for (boolean more = true; more; ) {
      int end = Math.min(sent + PIECE_BYTES, bytes.length);
      byte[] piece = Arrays.copyOfRange(bytes, sent, end);
      List<Letter> letters = exchange(topic, piece, end < bytes.length, FOR_A_STEP);
      letters.forEach(letter -> lists.get(letter.member()).writeBytes(letter.piece()));
      more = letters.stream().anyMatch(Letter::more);
      sent = end;
    }
    var all = new ArrayList<T>();
    lists.forEach(list -> all.addAll(Wire.readList(list.toByteArray(), type)));
    return all;
  }

  private List<Letter> exchange(String topic, byte[] piece, boolean more, Duration patience)
      throws InterruptedException {
    requireNotGivenUp();
    List<Letter> letters =
        post.exchange(new Letter(member(), ++step, topic, piece, more), patience);
    for (Letter letter : letters) {
      if (!letter.topic().equals(topic)) {
        throw new IllegalStateException(
            "%s is at '%s', and not at '%s'"
                .formatted(roster.nameOf(letter.member()), letter.topic(), topic));
      }
    }
    return letters;
  }

  /** In case the interrupt came too early, or was swallowed. */
  private synchronized void requireNotGivenUp() {
    if (givenUpFor != null) {
      throw new IllegalStateException(givenUpFor);
    }
  }

  @Override
  public void share(String topic, int threads, int tasks, Workers.Task task)
      throws InterruptedException {
    int after = step;
    var serials = new AtomicInteger();
    var done = new ConcurrentLinkedQueue<Integer>();
    Workers.run(
        environment,
        topic,
        threads,
        threads,
        _ -> {
          for (int number; (number = claim(after, serials.getAndIncrement())) < tasks; ) {
            task.run(number);
            done.add(number);
          }
        });
    List<Integer> all = gather(topic, Integer.class, List.copyOf(done));
    Preconditions.checkState(
        all.stream().sorted().toList().equals(IntStream.range(0, tasks).boxed().toList()),
        "the members did not do each task of %s once",
        topic);
  }

  private int claim(int after, int serial) throws InterruptedException {
    requireNotGivenUp();
    var claim = new Claim(after, member(), serial);
    try {
      return isFirst()
          ? taskFor(claim)
          : environment.await(post.ask(0, Wire.CLAIM, claim), FOR_A_PAGE);
    } catch (ExecutionException | TimeoutException e) {
      throw new IllegalStateException("cannot get a task from " + roster.nameOf(0), e);
    }
  }

  private synchronized int taskFor(Claim claim) {
    Map<Claim, Integer> given = tasksGiven.computeIfAbsent(claim.step(), _ -> new HashMap<>());
    return given.computeIfAbsent(claim, _ -> given.size());
  }

  @Override
  public History pool(Recorder recorder, Duration error) throws InterruptedException {
    ownHistory = recorder.finish();
    var own = new Contents(recorder.callsByPartition(), error.toNanos());
    List<Contents> all = gather("the histories", Contents.class, List.of(own));
    History pooled = History.EMPTY;
    for (int other = 0; other < size(); other++) {
      Contents contents = all.get(other);
      History theirs = History.paged(contents.calls(), pagesOf(other));
      pooled = pooled.with(theirs, Duration.ZERO, Duration.ofNanos(contents.errorNanos()));
    }
    return pooled;
  }

  private History.Pages pagesOf(int other) {
    if (other == member()) {
      return ownHistory::page;
    }
    return (partition, number) -> {
      try {
        return environment
            .await(post.ask(other, Wire.HISTORY, new Page(partition, number)), FOR_A_PAGE)
            .getValue()
            .toByteArray();
      } catch (InterruptedException | ExecutionException | TimeoutException e) {
        throw new IllegalStateException("cannot fetch the history of " + roster.nameOf(other), e);
      }
    };
  }

  @Override
  public void close() {
    clock.stop();
    try (listener) {
      post.close();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
