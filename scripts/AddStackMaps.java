// Rewrites the classes of a jar that is made for Java 5 in the format of Java 8, with the same code.
// The start-up cache can hold only classes that have stack maps. See journal/decisions/warm-up-work.md.

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassFileVersion;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;

static final String NOTICE =
    "Refloat's build has added stack maps to these classes, and raised their version to Java 8's.\n";

static final ClassTransform TO_JAVA_8 =
    (builder, part) ->
        builder.with(
            part instanceof ClassFileVersion
                ? ClassFileVersion.of(ClassFile.JAVA_8_VERSION, 0)
                : part);

void main(String[] arguments) throws IOException {
  Path jar = Path.of(arguments[0]);
  try (var original = new URLClassLoader(new URL[] {jar.toUri().toURL()});
      FileSystem contents = FileSystems.newFileSystem(jar);
      Stream<Path> files = Files.walk(contents.getPath("/"))) {
    ClassFile format =
        ClassFile.of(
            ClassFile.StackMapsOption.GENERATE_STACK_MAPS,
            ClassFile.ClassHierarchyResolverOption.of(
                ClassHierarchyResolver.ofResourceParsing(original)));
    // Only code that is built anew gets its maps computed.
    ClassTransform rewrite =
        TO_JAVA_8.andThen(ClassTransform.transformingMethodBodies(CodeTransform.ACCEPT_ALL));
    for (Path file : files.filter(it -> it.toString().endsWith(".class")).toList()) {
      ClassModel model = format.parse(file);
      if (model.majorVersion() < ClassFile.JAVA_6_VERSION) {
        Files.write(file, format.transformClass(model, rewrite));
      }
    }
    Files.writeString(contents.getPath("/META-INF/NOTICE-refloat"), NOTICE);
  }
}
