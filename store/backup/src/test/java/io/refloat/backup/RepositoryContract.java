package io.refloat.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.refloat.backup.BackupRepository.Entry;
import io.refloat.backup.BackupRepository.State;
import io.refloat.environment.ClusterVersion;
import io.refloat.environment.Environment;
import io.refloat.knownbug.KnownBug;
import io.refloat.protocol.backup.BackupFile;
import io.refloat.protocol.backup.BackupHeader;
import io.refloat.protocol.backup.BackupManifest;
import io.refloat.protocol.backup.CopyFilesRequest;
import io.refloat.storage.FileReader;
import io.refloat.storage.FileWriter;
import io.refloat.storage.StoragePath;
import io.refloat.storage.memory.Faults;
import io.refloat.storage.memory.MemoryStorage;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.AccessDeniedException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What holds for backups in every kind of place. */
public abstract class RepositoryContract {
  private static final BackupHeader HEADER =
      BackupHeader.newBuilder()
          .setTable("t")
          .setClusterVersion(ClusterVersion.NEWEST.number())
          .build();

  private final Environment environment = Environment.system();
  private final MemoryStorage storage = new MemoryStorage(environment).connect(environment);
  private final FileCopier copier = new FileCopier(storage, environment, () -> false);
  private final Random random = new Random(1);
  private long bytesPerSecond = Long.MAX_VALUE;
  private int attempts;
  protected String where;
  protected BackupRepository repository;
  protected int version = HEADER.getClusterVersion();

  /** A new, empty one for each call. */
  protected abstract String newPlace() throws IOException;

  protected boolean keepsDigests() {
    return false;
  }

  @BeforeEach
  public final void open() throws IOException {
    where = newPlace();
    repository = new BackupLocation(where).open();
  }

  @AfterEach
  public final void close() throws IOException {
    repository.close();
  }

  @Test
  public final void whatAnOlderBuildLeavesOfTheLastBackupStopsNothing() throws IOException {
    deleteAsAnOlderBuildDoes(backUp("monday", stored("sorted/1/1", 100)));
    assertThat(repository.prune()).isZero();
    assertThat(repository.list()).isEmpty();

    deleteAsAnOlderBuildDoes(backUp("monday", stored("sorted/1/2", 100)));
    BackupId again = backUp("monday", stored("sorted/1/3", 100));
    assertThat(repository.list()).extracting(Entry::id).containsExactly(again);
  }

  @Test
  @KnownBug(id = "OT10", failsWith = "is unfinished")
  public final void norWhatItLeavesOfOneAmongOthers() throws IOException {
    backUp("other", stored("sorted/1/1", 100));
    deleteAsAnOlderBuildDoes(backUp("monday", stored("sorted/1/2", 100)));

    assertThatCode(repository::prune).doesNotThrowAnyException();
  }

  private void deleteAsAnOlderBuildDoes(BackupId id) throws IOException {
    for (String key : List.of(fileOf(id, 0).getKey(), id.manifestKey(), id.headerKey())) {
      repository.objects().store().delete(key);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"monday", "tuesday"})
  public final void aBackupWhoseRecordsAreAwayKeepsTheFilesThatItShares(String deleted)
      throws IOException {
    BackupId monday = backUp("monday", stored("sorted/1/1", 100));
    var shared = fileOf(monday, 0);
    BackupId tuesday = backUp("tuesday", shared);
    BackupId away = deleted.equals("monday") ? tuesday : monday;
    repository.objects().store().delete(away.manifestKey());
    repository.objects().store().delete(away.headerKey());

    repository.delete(deleted);

    assertThatThrownBy(repository::prune).hasMessageContaining(away.name());
    assertThat(repository.objects().store().size(shared.getKey())).isPresent();
  }

  @Test
  public final void copiesThatHangForOnePlaceHoldUpNoOther() throws Exception {
    var hang = new CountDownLatch(1);
    var hanging = new AtomicInteger();
    var batches = new ArrayList<CompletableFuture<?>>();
    storage.inject(
        (call, path) -> {
          if (call == Faults.Call.READ_FILE && path.startsWith("sorted/9/")) {
            hanging.incrementAndGet();
            hang.await();
          }
          return Faults.Fate.PROMPT;
        });
    BackupId hung = begin("hung");
    for (int i = 0; i < 8; i++) {
      var batch = request(hung).addFiles(stored("sorted/9/" + i, 100)).build();
      batches.add(CompletableFuture.runAsync(() -> copier.copy(batch), Thread::startVirtualThread));
    }
    await().until(() -> hanging.get() >= 3);
    Thread.sleep(1_000); // for all that can begin
    repository.close();
    open();
    var other = request(begin("sound")).addFiles(stored("sorted/1/1", 100)).build();

    try {
      assertThat(CompletableFuture.runAsync(() -> copier.copy(other), Thread::startVirtualThread))
          .succeedsWithin(Duration.ofSeconds(20));
    } finally {
      hang.countDown();
      batches.forEach(CompletableFuture::join);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1 << 20, 8 << 20, (17 << 20) + 5})
  public final void aFileComesBackAsItWas(int bytes) throws IOException {
    BackupId id = backUp("monday", stored("sorted/1/1", bytes));

    restore(id, 0, "sorted/2/1");
    restore(id, 0, "sorted/2/1");

    assertThat(contents("sorted/2/1")).isEqualTo(contents("sorted/1/1"));
    assertThat(repository.verify(repository.find("monday").id(), _ -> {})).isEmpty();
  }

  @Test
  public final void aSecondBackupSharesFilesWhichOutliveTheFirst() throws IOException {
    BackupId first = backUp("monday", stored("sorted/1/1", 100), stored("sorted/1/2", 100));
    BackupId second = backUp("tuesday", fileOf(first, 0), stored("sorted/1/3", 100));
    assertThat(storedFiles()).hasSize(3);

    repository.delete("monday");
    assertThat(repository.prune()).isEqualTo(1);
    assertThat(repository.verify(second, _ -> {})).isEmpty();

    repository.delete("tuesday");
    assertThat(repository.prune()).isEqualTo(2);
    assertThat(storedFiles()).isEmpty();
    assertThat(repository.list()).isEmpty();
  }

  @Test
  public final void anotherFileOfTheSamePathAndSizeIsNotTakenForTheEarlierOne() throws IOException {
    BackupFile earlier = fileOf(backUp("monday", stored("sorted/1/1", 100)), 0);
    storage.delete(new StoragePath("sorted/1/1"));
    stored("sorted/1/1", 100);

    restore(backUp("tuesday", earlier), 0, "sorted/2/1");

    assertThat(contents("sorted/2/1")).isEqualTo(contents("sorted/1/1"));
  }

  @Test
  public final void aFileThatHasGoneIsNamedAndCopiedAgain() throws IOException {
    BackupId first = backUp("monday", stored("sorted/1/1", 100));
    repository.objects().store().delete(fileOf(first, 0).getKey());

    assertThat(repository.verify(first, _ -> {})).singleElement().asString().contains("missing");
    assertThat(repository.verify(backUp("tuesday", fileOf(first, 0)), _ -> {})).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  public final void aDamagedFileIsNamedAndNotRestored(boolean cutShort) throws IOException {
    BackupId id = backUp("monday", stored("sorted/1/1", 5_000));
    rewrite(fileOf(id, 0).getKey(), cutShort ? it -> Arrays.copyOf(it, 99) : this::withOneBitWrong);

    assertThat(repository.verify(id, _ -> {})).singleElement().asString().contains("is damaged");
    assertThatThrownBy(() -> restore(id, 0, "sorted/2/1"))
        .hasMessageContainingAll("FAILED_PRECONDITION", "is damaged");
    assertThat(storage.list("sorted/2/", "", 1)).isEmpty();
  }

  @Test
  public final void aDamagedManifestOrHeaderIsNamedAndLetsNothingBePruned() throws IOException {
    BackupId id = backUp("monday", stored("sorted/1/1", 100));

    rewrite(id.manifestKey(), this::withOneBitWrong);
    assertThatThrownBy(() -> repository.manifest(id)).hasMessageContaining("is damaged");
    assertThatThrownBy(repository::prune).hasMessageContaining("is damaged");
    assertThat(repository.baseOf(HEADER)).isEmpty();

    rewrite(id.headerKey(), this::withOneBitWrong);
    assertThat(repository.list()).extracting(Entry::state).containsExactly(State.DAMAGED);
    assertThat(storedFiles()).hasSize(1);
  }

  @Test
  public final void nothingIsPrunedFromUnderABackupThatIsRunning() throws IOException {
    BackupFile shared = fileOf(backUp("monday", stored("sorted/1/1", 100)), 0);
    BackupId running = begin("tuesday");
    BackupManifest manifest = copy(running, shared);
    assertThatThrownBy(() -> repository.find("tuesday")).hasMessageContaining("unfinished");

    repository.delete("monday");
    assertThatThrownBy(repository::prune).hasMessageContaining("'tuesday' is unfinished");

    repository.finish(running, manifest);
    assertThat(repository.verify(running, _ -> {})).isEmpty();
  }

  @Test
  public final void aRunningBackupWhoseBaseIsThereStopsNoPrune() throws IOException {
    backUp("monday", stored("sorted/1/1", 100));
    BackupFile shared = fileOf(backUp("tuesday", stored("sorted/1/2", 100)), 0);
    BackupId running = begin("wednesday");
    BackupManifest manifest = copy(running, shared, stored("sorted/1/3", 100));

    repository.delete("monday");
    assertThat(repository.prune()).isOne();

    repository.finish(running, manifest);
    assertThat(repository.verify(running, _ -> {})).isEmpty();
  }

  @Test
  public final void butOneThatNamesNoBaseDoes() throws IOException {
    version = 12;
    begin("monday");

    assertThatThrownBy(repository::prune).hasMessageContaining("'monday' is unfinished");
  }

  @Test
  public final void aScheduleKeepsEachBackupSinceTheLastWhoseFilesAreAllThere() throws IOException {
    var days = new ArrayList<BackupId>();
    for (int day = 1; day <= 4; day++) {
      days.add(backUp("site.2027010%dT000000Z.t".formatted(day), stored("sorted/1/" + day, 100)));
    }
    BackupId ofAnother = backUp("other.20270101T000000Z.t");
    repository.objects().store().delete(fileOf(days.get(3), 0).getKey());
    var schedule = new ScheduledBackups(repository, "site");

    assertThat(schedule.expire(HEADER.getClusterId() + 1, new KeepingNothing())).isZero();
    assertThat(schedule.expire(HEADER.getClusterId(), new KeepingNothing())).isEqualTo(2);

    assertThat(repository.list())
        .extracting(Entry::id)
        .containsOnly(days.get(2), days.get(3), ofAnother);
  }

  @Test
  public final void nobodyGuessesWhichClustersScheduleIsMeant() throws IOException {
    BackupId lost = backUp("site.20270101T000000Z.t");
    BackupId running = begin("site.20270102T000000Z.t");
    var empty = new BackupId("site.20270103T000000Z.t", "f".repeat(32));
    repository.begin(empty, HEADER.toBuilder().setClusterId(7).build());
    repository.finish(empty, BackupManifest.getDefaultInstance());
    var schedule = new ScheduledBackups(repository, "site");

    assertThatThrownBy(() -> schedule.latest(Optional.empty()))
        .hasMessageContaining("--of-cluster");
    ScheduledBackups.Latest latest = schedule.latest(Optional.of(HEADER.getClusterId()));
    assertThat(latest.backups()).extracting(Entry::id).containsExactly(lost);
    assertThat(latest.passedOver()).extracting(Entry::id).containsExactly(running);
  }

  static class KeepingNothing implements ScheduledBackups.Retention {
    @Override
    public boolean hasExpired(BackupHeader backup) {
      return true;
    }

    @Override
    public boolean isInUse(BackupId backup) {
      return false;
    }

    @Override
    public boolean isAbandoned(Entry backup) {
      return true;
    }

    @Override
    public boolean isTableDropped(BackupHeader backup) {
      return false;
    }
  }

  @Test
  public final void aBackupThatWasDeletedWhileItRanCannotFinish() throws IOException {
    BackupId running = begin("monday");
    BackupManifest manifest = copy(running, stored("sorted/1/1", 100));
    repository.delete("monday");

    assertThatThrownBy(() -> repository.finish(running, manifest)).hasMessageContaining("deleted");
    assertThat(repository.list()).isEmpty();
  }

  @Test
  public final void aNameIsNeverOverwritten() throws IOException {
    BackupId first = backUp("monday");
    backUp("monday.2");

    assertThatThrownBy(() -> begin("monday")).hasMessageContaining("already exists");
    assertThat(repository.find("monday").id()).isEqualTo(first);
    assertThat(repository.list()).hasSize(2);
  }

  @Test
  public final void aServerThatSeesAnotherPlaceCopiesNothing() throws IOException {
    BackupId id = begin("monday");
    where = newPlace();

    assertThatThrownBy(() -> copy(id, stored("sorted/1/1", 100)))
        .hasMessageContainingAll("FAILED_PRECONDITION", "same place");
  }

  @Test
  public final void copyingKeepsToItsPace() throws IOException {
    bytesPerSecond = 10 << 20;
    BackupFile file = stored("sorted/1/1", 4 << 20);
    long start = environment.nanos();

    backUp("monday", file);

    assertThat(environment.since(start)).isGreaterThan(Duration.ofMillis(290));
  }

  @Test
  public final void aFileThatThePlaceWillDeleteIsNotShared() throws IOException {
    BackupFile earlier = fileOf(backUp("monday", stored("sorted/1/1", 100)), 0);
    var withRule =
        new ForwardingStore(repository.objects().store()) {
          @Override
          public boolean expires(String key) {
            return true;
          }
        };
    BackupId id = begin("tuesday");

    var copy = new FileCopy(storage, new BackupRepository(withRule), id, _ -> {});

    assertThat(copy.backUp(earlier).getKey()).contains(id.attempt());
  }

  @Test
  public final void norIsOneThatItWillArchive() throws IOException {
    BackupFile earlier = fileOf(backUp("monday", stored("sorted/1/1", 100)), 0);
    var withRule =
        new ForwardingStore(repository.objects().store()) {
          @Override
          public boolean archives(String key) {
            return true;
          }
        };
    BackupId id = begin("tuesday");

    var copy = new FileCopy(storage, new BackupRepository(withRule), id, _ -> {});

    assertThat(copy.backUp(earlier).getKey()).contains(id.attempt());
  }

  @Test
  public final void aFileForWhichThePlaceOnlyHasErrorsIsCopiedAgain() throws IOException {
    BackupFile earlier = fileOf(backUp("monday", stored("sorted/1/1", 100)), 0);
    var withoutItsDisk =
        new ForwardingStore(repository.objects().store()) {
          @Override
          public Optional<String> digest(String key) throws IOException {
            throw new IOException("500 for " + key);
          }

          @Override
          public InputStream open(String key) throws IOException {
            if (key.equals(earlier.getKey())) {
              throw new IOException("500 for " + key);
            }
            return super.open(key);
          }
        };
    BackupId id = begin("tuesday");

    var copy = new FileCopy(storage, new BackupRepository(withoutItsDisk), id, _ -> {});

    assertThat(copy.backUp(earlier.toBuilder().setDigest("known").build()).getKey())
        .contains(id.attempt());
  }

  @ParameterizedTest
  @ValueSource(ints = {5_000, 9 << 20})
  public final void aSharedFileIsReadUnlessThePlaceVouchesForIt(int bytes) throws IOException {
    BackupFile earlier = fileOf(backUp("monday", stored("sorted/1/1", bytes)), 0);
    var read = new AtomicLong();
    var copy = new FileCopy(storage, repository, begin("tuesday"), read::addAndGet);

    assertThat(copy.backUp(earlier)).isEqualTo(earlier);
    assertThat(read.getAndSet(0)).isEqualTo(keepsDigests() ? 0 : bytes);
    assertThat(copy.backUp(earlier.toBuilder().clearDigest().build()))
        .as("one from an older backup")
        .isEqualTo(earlier);
    assertThat(read).hasValue(bytes);
  }

  @Test
  public final void verifyingAndPruningInParallelMissNothing() throws IOException {
    BackupFile[] files =
        IntStream.range(0, 250)
            .mapToObj(it -> stored("sorted/1/" + it, 10))
            .toArray(BackupFile[]::new);
    BackupId first = backUp("monday", files);
    BackupFile rotten = fileOf(first, 123);
    BackupId second = backUp("tuesday", fileOf(first, 7));
    rewrite(rotten.getKey(), this::withOneBitWrong);
    BackupRepository parallel = repository.inParallel(environment);

    assertThat(parallel.verify(first, _ -> {}))
        .singleElement()
        .asString()
        .contains(rotten.getKey());
    parallel.delete("monday");
    assertThat(parallel.prune()).isEqualTo(files.length - 1);
    assertThat(storedFiles()).containsExactly(fileOf(second, 0).getKey());
  }

  @Test
  public final void aRottenFileIsCopiedAgainAndNotShared() throws IOException {
    BackupFile earlier = fileOf(backUp("monday", stored("sorted/1/1", 5_000)), 0);
    rewrite(earlier.getKey(), this::withOneBitWrong);

    assertThat(repository.verify(backUp("tuesday", earlier), _ -> {})).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  public final void aBackupWhoseFileIsNotInThePlaceCannotFinish(boolean cutShort)
      throws IOException {
    BackupId id = begin("monday");
    BackupManifest manifest = copy(id, stored("sorted/1/1", 100), stored("sorted/1/2", 100));
    String key = manifest.getFiles(1).getKey();
    if (cutShort) {
      rewrite(key, it -> Arrays.copyOf(it, 99));
    } else {
      repository.objects().store().delete(key);
    }

    assertThatThrownBy(() -> repository.finish(id, manifest)).hasMessageContaining(key);
    assertThat(repository.list()).extracting(Entry::state).containsExactly(State.UNFINISHED);
  }

  @Test
  public final void aManifestThatWasHeldUpDoesNotReplaceTheOneThatCompletedTheBackup()
      throws IOException {

    BackupFile shared = fileOf(backUp("monday", stored("sorted/1/1", 100)), 0);
    BackupId id = begin("tuesday");
    BackupManifest late = copy(id, shared);
    var heldUp =
        new ForwardingStore(repository.objects().store()) {
          @Override
          public void putIfAbsent(String key, byte[] contents) throws IOException {
            repository.delete("monday");
            repository.finish(id, copy(id, shared.toBuilder().clearKey().build()));
            assertThat(repository.prune()).isEqualTo(1);
            super.putIfAbsent(key, contents);
          }
        };

    new BackupRepository(heldUp).finish(id, late);

    assertThat(repository.verify(id, _ -> {})).isEmpty();
  }

  @Test
  public final void noBackupBeginsOnAServerThatIgnoresTheConditionOfAWrite() {
    var careless =
        new ForwardingStore(repository.objects().store()) {
          @Override
          public void putIfAbsent(String key, byte[] contents) throws IOException {
            try (Upload upload = create(key)) {
              upload.write(contents, 0, contents.length);
              upload.commit();
            }
          }
        };
    var id = new BackupId("monday", "f".repeat(32));

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> new BackupRepository(careless).begin(id, HEADER))
          .isInstanceOf(BackupException.class)
          .hasMessageContaining("If-None-Match");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 9})
  public final void aBackupThatLacksItsHeaderKeepsItsFilesUntilItIsDeleted(int madeAt)
      throws IOException {
    version = madeAt;
    BackupId id = backUp("monday", stored("sorted/1/1", 100));
    repository.objects().store().delete(id.headerKey());

    assertThat(repository.prune()).isZero();
    assertThat(repository.list()).extracting(Entry::state).containsExactly(State.DAMAGED);

    repository.delete("monday");
    if (madeAt < BackupIndex.SINCE_VERSION) {
      assertThatThrownBy(repository::prune).hasMessageContaining("backup adopt");
      repository.adopt();
    }
    assertThat(repository.prune()).isEqualTo(1);
  }

  @Test
  public final void soDoesOneThatLacksItsManifestToo() throws IOException {
    BackupId id = backUp("monday", stored("sorted/1/1", 100));
    repository.objects().store().delete(id.headerKey());
    repository.objects().store().delete(id.manifestKey());

    assertThatThrownBy(repository::prune).hasMessageContaining("'monday'");

    repository.delete("monday");
    assertThat(repository.prune()).isEqualTo(1);
  }

  @Test
  public final void soDoesOneFromBeforeVersion9OnceItsPlaceIsAdopted() throws IOException {
    version = 8;
    BackupId old = backUp("monday", stored("sorted/1/1", 100));
    assertThat(repository.adopt()).isOne();

    assertKeepsItsFileWithoutHeaderAndManifest(old, "'monday'");
  }

  @Test
  public final void andEvenBeforeThat() throws IOException {
    version = 8;
    BackupId old = backUp("monday", stored("sorted/1/1", 100));

    assertKeepsItsFileWithoutHeaderAndManifest(old, "backup adopt");
  }

  @Test
  public final void aNewerBackupDoesNotVouchForOneThatIsMislaid() throws IOException {
    version = 8;
    BackupId old = backUp("monday", stored("sorted/1/1", 100));
    assertKeepsItsFileWithoutHeaderAndManifest(old, "backup adopt");
    version = HEADER.getClusterVersion();
    backUp("tuesday", stored("sorted/1/2", 100));
    repository.delete("tuesday");

    assertThatThrownBy(repository::prune).hasMessageContaining("backup adopt");
  }

  @Test
  public final void aPlaceThatOnlyIndexedBackupsHaveUsedNeedsNoAdoption() throws IOException {
    backUp("monday", stored("sorted/1/1", 100));
    repository.objects().store().delete(BackupIndex.MARK); // as release 0.0.10 leaves it

    repository.delete("monday");

    assertThat(repository.prune()).isOne();
  }

  @Test
  public final void anOldClustersBackupInAMarkedPlaceStopsPrunes() throws IOException {
    backUp("monday", stored("sorted/1/1", 100));
    repository.objects().store().delete(backUp("old", stored("sorted/1/2", 100)).indexKey());
    repository.delete("monday");

    assertThatThrownBy(repository::prune).hasMessageContaining("backup adopt");
    repository.adopt();
    assertThat(repository.prune()).isOne();
  }

  private void assertKeepsItsFileWithoutHeaderAndManifest(BackupId id, String why)
      throws IOException {
    String file = fileOf(id, 0).getKey();
    repository.objects().store().delete(id.headerKey());
    repository.objects().store().delete(id.manifestKey());

    Throwable refusal = catchThrowable(repository::prune);

    assertThat(storedFiles()).as("the files after a prune").contains(file);
    assertThat(refusal).hasMessageContaining(why);
  }

  @Test
  public final void anOldBackupThatIsDeletedAsItGetsItsEntryStaysDeleted() throws IOException {
    version = 8;
    BackupId old = backUp("monday", stored("sorted/1/1", 100));
    var heldUp =
        new ForwardingStore(repository.objects().store()) {
          @Override
          public Upload create(String key) throws IOException {
            if (key.equals(old.indexKey())) {
              repository.delete("monday");
            }
            return super.create(key);
          }
        };

    new BackupRepository(heldUp).adopt();

    assertThat(repository.list()).isEmpty();
  }

  @Test
  public final void aLateHeaderBesideACompleteNamesakeStopsNoPrune() throws IOException {
    BackupId complete = backUp("monday", stored("sorted/1/1", 100));
    backUp("old", stored("sorted/1/2", 100));
    repository.delete("old");
    repository.objects().writeMessage(new BackupId("monday", "f".repeat(32)).headerKey(), HEADER);

    assertThat(repository.prune()).isEqualTo(1);
    assertThat(repository.verify(complete, _ -> {})).isEmpty();
  }

  /** SeaweedFS leaves a folder of such a name out of its listings. */
  @Test
  public final void aNameThatMeansSomethingToTheServerIsListedAndSpared() throws IOException {
    BackupId id = backUp("docs.versions", stored("sorted/1/1", 100));

    assertThat(repository.prune()).isZero();
    assertThat(repository.list()).extracting(Entry::state).containsExactly(State.COMPLETE);
    assertThat(repository.find("docs.versions").id()).isEqualTo(id);
  }

  @Test
  public final void aBackupThatNoListingShowsDoesNotBegin() {
    var blind =
        new ForwardingStore(repository.objects().store()) {
          @Override
          public Map<String, Long> list(String folder) {
            return Map.of();
          }
        };

    assertThatThrownBy(
            () -> new BackupRepository(blind).begin(new BackupId("b", "f".repeat(32)), HEADER))
        .hasMessageContaining("listings");
  }

  @Test
  public final void oneUnreadableBackupStopsNoOther() throws IOException {
    BackupId sound = backUp("monday", stored("sorted/1/1", 100));
    BackupId archived = backUp("old", stored("sorted/1/2", 100));
    var guarded =
        new BackupRepository(
            new ForwardingStore(repository.objects().store()) {
              @Override
              public InputStream open(String key) throws IOException {
                if (key.contains(archived.attempt()) && !key.equals(archived.manifestKey())) {
                  throw new AccessDeniedException("archived");
                }
                return super.open(key);
              }
            });

    assertThat(guarded.find("monday").id()).isEqualTo(sound);
    assertThat(guarded.baseOf(HEADER)).contains(repository.manifest(sound));
    assertThat(guarded.list())
        .extracting(it -> it.state().name())
        .containsOnly("COMPLETE", "UNREADABLE");
    assertThat(guarded.verify(archived, _ -> {}))
        .singleElement()
        .asString()
        .contains(fileOf(archived, 0).getKey());
  }

  private BackupId begin(String name) throws IOException {
    var id = new BackupId(name, "%032x".formatted(++attempts));
    repository.begin(
        id, HEADER.toBuilder().setClusterVersion(version).setTakenMicros(attempts).build());
    if (version < BackupIndex.SINCE_VERSION) { // as a build of that time leaves the place
      repository.objects().store().delete(id.indexKey());
      repository.objects().store().delete(BackupIndex.MARK);
    }
    return id;
  }

  protected final BackupId backUp(String name, BackupFile... files) throws IOException {
    BackupId id = begin(name);
    repository.finish(id, copy(id, files));
    return id;
  }

  private BackupManifest copy(BackupId id, BackupFile... files) {
    var reply = copier.copy(request(id).addAllFiles(List.of(files)).build());
    return BackupManifest.newBuilder().addAllFiles(reply.getFilesList()).build();
  }

  private void restore(BackupId id, int index, String path) throws IOException {
    BackupFile.Builder file = fileOf(id, index).toBuilder().setPath(path);
    copier.copy(request(id).setRestore(true).addFiles(file).build());
  }

  private CopyFilesRequest.Builder request(BackupId id) {
    return CopyFilesRequest.newBuilder()
        .setWhere(where)
        .setName(id.name())
        .setId(id.attempt())
        .setBytesPerSecond(bytesPerSecond);
  }

  protected final BackupFile fileOf(BackupId id, int index) throws IOException {
    return repository.manifest(id).getFiles(index);
  }

  private Set<String> storedFiles() throws IOException {
    return repository.objects().store().list(BackupId.FILES).keySet();
  }

  protected final BackupFile stored(String path, int length) {
    var bytes = new byte[length];
    random.nextBytes(bytes);
    try (FileWriter writer = storage.createFile(new StoragePath(path))) {
      writer.write(ByteBuffer.wrap(bytes));
      writer.commit();
    }
    return BackupFile.newBuilder().setPath(path).setBytes(length).build();
  }

  private ByteBuffer contents(String path) {
    FileReader reader = storage.openFile(new StoragePath(path));
    return reader.read(0, (int) reader.length());
  }

  private byte[] withOneBitWrong(byte[] bytes) {
    bytes[random.nextInt(bytes.length)] ^= 1;
    return bytes;
  }

  private void rewrite(String key, UnaryOperator<byte[]> change) throws IOException {
    ObjectStore store = repository.objects().store();
    try (InputStream in = store.open(key);
        ObjectStore.Upload out = store.create(key)) {
      byte[] bytes = change.apply(in.readAllBytes());
      out.write(bytes, 0, bytes.length);
      out.commit();
    }
  }
}
