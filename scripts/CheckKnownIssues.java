// Fails unless the README's "Known issues", the rows of docs/known-issues.md and the tests that are
// marked @KnownBug, all under the given folder, name the same bugs.

static final String PAGE = "docs/known-issues.md";
static final Pattern ID = Pattern.compile("\\b([A-Z]+\\d+)\\b");
static final Pattern MARK =
    Pattern.compile("^\\s*@KnownBug\\(.*?\\bid = \"([^\"]*)\"", Pattern.MULTILINE | Pattern.DOTALL);
static final Pattern ROW = Pattern.compile("^\\| ([^|]+) \\|.*\\| ([^|]+) \\|$", Pattern.MULTILINE);
static final Pattern TEST_LINK = Pattern.compile("]\\(\\.\\./([^)]+\\.java)\\)");
static final Pattern SECTION = Pattern.compile("\n## Known issues\n(.*?)(?:\n## |\\z)", Pattern.DOTALL);
static final Pattern LINE = Pattern.compile("^- ([^:\n]*)", Pattern.MULTILINE);

/** Says that a test class, by its path from the root, has an expected failure for a bug. */
record Mark(String id, String test) {}

final List<String> faults = new ArrayList<>();

void main(String[] arguments) throws IOException {
  Path root = Path.of(arguments[0]);
  Set<Mark> marks = marksUnder(root);
  var listed = new TreeSet<String>();
  var linked = new HashSet<Mark>();
  for (MatchResult row : ROW.matcher(Files.readString(root.resolve(PAGE))).results().toList()) {
    for (String id : idsIn(row.group(1))) {
      listed.add(id);
      List<Mark> named = all(TEST_LINK, row.group(2)).stream().map(test -> new Mark(id, test)).toList();
      if (!row.group(2).startsWith("None")) {
        linked.addAll(named);
        require(
            named.stream().anyMatch(marks::contains),
            id + " has a row in " + PAGE + ", but no @KnownBug in a test that the row links to");
      }
    }
  }
  for (Mark mark : marks) {
    require(
        linked.contains(mark),
        mark.id() + " is marked in " + mark.test() + ", but has no row in " + PAGE + " with that test");
  }
  List<String> summarized =
      all(SECTION, Files.readString(root.resolve("README.md"))).stream()
          .flatMap(section -> all(LINE, section).stream())
          .flatMap(line -> idsIn(line).stream())
          .toList();
  listed.forEach(id -> require(summarized.contains(id), id + " is in " + PAGE + ", but not in README.md"));
  summarized.forEach(id -> require(listed.contains(id), id + " is in README.md, but not in " + PAGE));
  faults.forEach(System.err::println);
  System.exit(faults.isEmpty() ? 0 : 1);
}

Set<Mark> marksUnder(Path root) throws IOException {
  var marks = new LinkedHashSet<Mark>();
  for (Path source : sourcesUnder(root.toFile())) {
    for (String ids : all(MARK, Files.readString(source))) {
      idsIn(ids).forEach(id -> marks.add(new Mark(id, root.relativize(source).toString())));
    }
  }
  return marks;
}

List<Path> sourcesUnder(File file) {
  if (file.isFile()) {
    return file.getName().endsWith(".java") ? List.of(file.toPath()) : List.of();
  }
  return Stream.of(file.listFiles((_, child) -> !child.matches("target|node_modules|\\..*")))
      .flatMap(child -> sourcesUnder(child).stream())
      .toList();
}

List<String> idsIn(String text) {
  List<String> ids = all(ID, text);
  require(!ids.isEmpty(), "'" + text + "' should be the ids of bugs, such as K11");
  return ids;
}

List<String> all(Pattern pattern, String text) {
  return pattern.matcher(text).results().map(match -> match.group(1)).toList();
}

void require(boolean holds, String otherwise) {
  if (!holds) {
    faults.add(otherwise);
  }
}
