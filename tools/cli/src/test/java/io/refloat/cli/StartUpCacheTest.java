package io.refloat.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassModel;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** What the build does so that the start-up cache can hold every class that a node starts with. */
class StartUpCacheTest {
  @TempDir Path folder;

  @Test
  void everyClassOfTheParserGetsStackMapsThatVerify() throws Exception {
    var original = CommandLine.class.getProtectionDomain().getCodeSource().getLocation();
    Path jar = Files.copy(Path.of(original.toURI()), folder.resolve("picocli.jar"));
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();

    Process script =
        new ProcessBuilder(java, "../../scripts/AddStackMaps.java", jar.toString())
            .redirectErrorStream(true)
            .start();

    String said = script.inputReader(UTF_8).readAllAsString();
    assertThat(script.waitFor()).as(said).isZero();
    ClassFile format =
        ClassFile.of(
            ClassFile.ClassHierarchyResolverOption.of(
                ClassHierarchyResolver.ofResourceParsing(CommandLine.class.getClassLoader())));
    assertThat(classesIn(jar, format))
        .hasSizeGreaterThan(200)
        .allSatisfy(
            it -> {
              assertThat(it.majorVersion()).isEqualTo(ClassFile.JAVA_8_VERSION);
              assertThat(format.verify(it)).isEmpty();
            });
  }

  private static List<ClassModel> classesIn(Path jar, ClassFile format) throws IOException {
    try (FileSystem contents = FileSystems.newFileSystem(jar);
        Stream<Path> files = Files.walk(contents.getPath("/picocli"))) {
      var classes = new ArrayList<ClassModel>();
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        classes.add(format.parse(file));
      }
      return classes;
    }
  }
}
