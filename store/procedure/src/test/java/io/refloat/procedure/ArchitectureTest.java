package io.refloat.procedure;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.fields;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.refloat.environment.Backoff;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Date;
import java.util.IdentityHashMap;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.Timer;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  private static final String[] CORE = {
    "..procedure.core", "..procedure.state", "..procedure.locks"
  };
  private static final JavaClasses MODULE =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.refloat.procedure");

  /** Streams are allowed for snapshots, but the core can only be handed one. */
  @Test
  void theCoreUsesOnlyValuesAndCollections() {
    classes()
        .that()
        .resideInAnyPackage(CORE)
        .should()
        .onlyDependOnClassesThat(
            resideInAnyPackage(CORE)
                .or(
                    resideInAnyPackage(
                        "io.refloat.procedure",
                        "java.lang",
                        "java.util",
                        "java.util.function",
                        "java.util.stream",
                        "java.nio",
                        "java.nio.charset",
                        "org.jspecify.annotations"))
                .or(belongToAnyOf(Duration.class, Backoff.class, IOException.class))
                .or(
                    belongToAnyOf(
                        InputStream.class,
                        OutputStream.class,
                        DataInputStream.class,
                        DataOutputStream.class)))
        .check(MODULE);
  }

  @Test
  void theCoreHasNoThreadClockOrRandomness() {
    Set<String> banned = Set.of("random", "shuffle", "parallel", "parallelStream", "wait");
    noClasses()
        .that()
        .resideInAnyPackage(CORE)
        .should()
        .dependOnClassesThat(
            belongToAnyOf(
                Thread.class,
                System.class,
                Runtime.class,
                Timer.class,
                Date.class,
                Random.class,
                SplittableRandom.class,
                UUID.class,
                IdentityHashMap.class,
                Engine.class))
        .orShould()
        .callMethodWhere(
            describe("it is random or concurrent", call -> banned.contains(call.getName())))
        .check(MODULE);
  }

  @Test
  void nothingIsSharedThroughStaticFields() {
    fields().that().areStatic().should().beFinal().check(MODULE);
  }

  @Test
  void packagesDependOnEachOtherInOneDirection() {
    slices().matching("io.refloat.(**)").should().beFreeOfCycles().check(MODULE);
  }
}
