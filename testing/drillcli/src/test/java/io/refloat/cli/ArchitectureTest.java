package io.refloat.cli;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules between modules. It lives here because only this module sees them all. */
class ArchitectureTest {
  private static final String REAL_NETWORK = "io\\.refloat\\.protocol\\.Grpc(Network|Port)\\b.*";

  private static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .withImportOption(place -> !place.contains("-tests.jar"))
          .importPackages("io.refloat");

  /** Clocks, timed waits, threads and randomness that do not come from the Environment. */
  private static final Pattern UNREPEATABLE =
      Pattern.compile(
          String.join(
              "|",
              "java\\.lang\\.System\\.(nanoTime|currentTimeMillis)\\(.*",
              "java\\.time\\.\\w+\\.(now|system\\w*)\\(.*",
              "java\\.lang\\.Thread\\.(<init>|sleep|of\\w+|startVirtualThread)\\(.*",
              "java\\.lang\\.Thread\\.join\\(.+\\)",
              "java\\.security\\.SecureRandom\\..*",
              "com\\.google\\.common\\.util\\.concurrent\\.RateLimiter\\..*",
              "java\\.lang\\.Object\\.wait\\(.*",
              "java\\.util\\.concurrent\\.(Executors|ForkJoinPool|ThreadLocalRandom)\\..*",
              "java\\.util\\.concurrent\\.(?!TimeUnit).*\\(.*TimeUnit\\)",
              "java\\.util\\.concurrent\\.locks\\.\\w+\\.(parkNanos|awaitNanos)\\(.*",
              "java\\.util\\.concurrent\\.CompletableFuture\\.\\w+Async\\([^,]*\\)",
              "java\\.util\\.\\w*Random\\.<init>\\(\\)",
              "java\\.(lang\\.Math\\.random|util\\.UUID\\.randomUUID)\\(\\)",
              ".*\\.parallel(Stream|Sort)?\\(.*"));

  @ParameterizedTest(name = "{0} knows only: {1}")
  @CsvSource({
    "environment,  environment",
    "storage,      environment",
    "protocol,     environment",
    "simulation,   environment protocol",
    "fileservice,  environment storage protocol",
    "procedure,    environment storage",
    "filter,       filter",
    "shard,        environment storage filter",
    "client,       environment protocol",
    "coordinator,  environment storage protocol procedure backup",
    "server,       environment storage protocol shard backup filter",
    "backup,       environment storage protocol",
    "monitoring,   environment protocol",
    "console,      environment protocol monitoring",
    "localcluster, environment storage protocol",
  })
  void dependenciesPointOneWay(String module, String known) {
    String[] allowed =
        Stream.of((module + " " + known).split(" "))
            .map(name -> "io.refloat." + name + "..")
            .toArray(String[]::new);
    classes()
        .that()
        .resideInAPackage("io.refloat." + module + "..")
        .should()
        .onlyDependOnClassesThat(
            resideInAnyPackage(allowed)
                .or(DescribedPredicate.not(resideInAPackage("io.refloat.."))))
        .check(PRODUCT);
  }

  @Test
  void modulesFormNoCycle() {
    slices().matching("io.refloat.(*)..").should().beFreeOfCycles().check(PRODUCT);
  }

  /** The network assembles the packages below it, but programs know it by its present name. */
  @Test
  void packagesFormNoCycle() {
    slices()
        .matching("io.refloat.(**)")
        .should()
        .beFreeOfCycles()
        .ignoreDependency(
            nameMatching(REAL_NETWORK),
            resideInAnyPackage("..protocol.lanes", "..protocol.paths", "..protocol.probes"))
        .check(PRODUCT);
  }

  @Test
  void onlyTheRealNetworkBuildsChannelsAndServers() {
    noClasses()
        .that()
        .haveNameNotMatching(REAL_NETWORK)
        .should()
        .dependOnClassesThat()
        .haveNameMatching("io\\.grpc\\..*(Channel|Server)Builder")
        .check(PRODUCT);
  }

  @Test
  void whatTheSimulationRunsTakesTimeThreadsAndRandomnessFromItsEnvironment() {
    noClasses()
        .that()
        .resideInAnyPackage(
            "io.refloat.storage..",
            "io.refloat.procedure..",
            "io.refloat.shard..",
            "io.refloat.client..",
            "io.refloat.coordinator..",
            "io.refloat.server..",
            "io.refloat.fileservice..")
        // Ratis and its files are outside the simulation, and so is the loading of a snapshot.
        .and()
        .resideOutsideOfPackages("..catalog.raft", "..catalog.disk")
        .and()
        .doNotHaveFullyQualifiedName("io.refloat.fileservice.catalog.state.Namespace")
        // It only passes on a timed wait that the program itself asked for.
        .and()
        .doNotHaveFullyQualifiedName("io.refloat.client.WatchedFuture")
        .should()
        .accessTargetWhere(
            DescribedPredicate.<JavaAccess<?>>describe(
                "it cannot be repeated from a seed",
                access -> UNREPEATABLE.matcher(access.getTarget().getFullName()).matches()))
        .check(PRODUCT);
  }

  /** This module's dependencies are the class path of every node and command. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "org/apache/hadoop",
        "io/refloat/hdfs",
        "software/amazon",
        "io/refloat/s3",
        "site/ycsb",
        "io/refloat/ycsb",
        "com/google/bigtable",
        "io/refloat/gateway"
      })
  void addOnsAreNotOnTheCommonClassPath(String folder) {
    assertThat(getClass().getClassLoader().getResource(folder)).isNull();
    assertThat(getClass().getClassLoader().getResource("org/apache/ratis")).isNotNull();
  }

  @Test
  void noTwoClassesOfTheProductShareAName() {
    var forTesting = resideInAnyPackage("io.refloat.drill..", "io.refloat.simulation..");
    // Protobuf's classes have the names of their messages, and lie in packages under this one.
    var generated =
        resideInAPackage("io.refloat.protocol.*")
            .and(DescribedPredicate.not(resideInAnyPackage("..paths", "..security")));
    assertThat(
            PRODUCT.stream()
                .filter(it -> it.isTopLevelClass() && !forTesting.or(generated).test(it))
                .map(it -> it.getSimpleName())
                .filter(name -> !name.equals("package-info")))
        .doesNotHaveDuplicates();
  }

  @Test
  void packagesAreNamedForTheirSubject() {
    noClasses()
        .should()
        .resideInAnyPackage("..util..", "..common..", "..impl..", "..manager..")
        .check(PRODUCT);
  }
}
