// Fails unless the rows of docs/known-issues.md and the tests that are marked @KnownBug, all under the
// given folder, name the same bugs. The README's lists are the first sentence of each row:
// this checks that too, or with --write makes it so.

static final String PAGE = "docs/known-issues.md";
static final Pattern ID = Pattern.compile("\\b([A-Z]+\\d+)\\b");
static final Pattern MARK =
    Pattern.compile("^\\s*@KnownBug\\(.*?\\bid = \"([^\"]*)\"", Pattern.MULTILINE | Pattern.DOTALL);
static final Pattern ROW = Pattern.compile("^\\| ([^|]+) \\|.*\\| ([^|]+) \\|$", Pattern.MULTILINE);
static final Pattern TEST_LINK = Pattern.compile("]\\(\\.\\./([^)]+\\.java)\\)");
static final Pattern TABLE = Pattern.compile("\n## ([^\n]+)\n\n((?:\\|[^\n]*\n)+)");
static final Pattern FIRST_SENTENCE = Pattern.compile("^\\| ([^|]+) \\| (.+?)(?:\\. | \\|)", Pattern.MULTILINE);
static final Pattern LINK = Pattern.compile("\\[([^]]*)]\\([^)]*\\)");
static final Pattern SUMMARY = Pattern.compile("(?s)(\n## Known issues\n\n[^\n]*\n).*?(?=\n## )");

/** Says that a test class, by its path from the root, has an expected failure for a bug. */
record Mark(String id, String test) {}

final List<String> faults = new ArrayList<>();

void main(String[] arguments) throws IOException {
  Path root = Path.of(arguments[0]);
  Set<Mark> marks = marksUnder(root);
  var linked = new HashSet<Mark>();
  for (MatchResult row : ROW.matcher(Files.readString(root.resolve(PAGE))).results().toList()) {
    for (String id : idsIn(row.group(1))) {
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
  summarize(root, List.of(arguments).contains("--write"));
  faults.forEach(System.err::println);
  System.exit(faults.isEmpty() ? 0 : 1);
}

void summarize(Path root, boolean writes) throws IOException {
  String lines =
      TABLE.matcher(Files.readString(root.resolve(PAGE))).results()
          .map(table -> "\n### " + table.group(1) + "\n\n" + firstSentencesOf(table.group(2)))
          .collect(Collectors.joining());
  Path readme = root.resolve("README.md");
  String before = Files.readString(readme);
  Matcher summary = SUMMARY.matcher(before);
  require(summary.find(), "README.md has no list under 'Known issues'");
  String after = summary.replaceFirst("$1" + Matcher.quoteReplacement(lines));
  if (writes) {
    Files.writeString(readme, after);
  } else {
    require(after.equals(before), "README.md differs from " + PAGE + "; run this with --write");
  }
}

String firstSentencesOf(String rows) {
  return FIRST_SENTENCE.matcher(LINK.matcher(rows).replaceAll("$1")).results()
      .map(row -> "- " + row.group(1) + ": " + row.group(2) + ".\n")
      .collect(Collectors.joining());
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
