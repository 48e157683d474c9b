// Fails if a Markdown page under the given folder links to a file or heading that does not exist.

static final Pattern LINK = Pattern.compile("]\\((?![a-z]+:)([^)#\\s]*)(?:#([^)]+))?\\)");

void main(String[] arguments) throws IOException {
  Path root = Path.of(arguments[0]);
  var dead = new ArrayList<String>();
  for (Path page : pagesUnder(root.toFile())) {
    for (MatchResult link : LINK.matcher(Files.readString(page)).results().toList()) {
      Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
      String anchor = link.group(2);
      if (!Files.exists(target) || (anchor != null && !anchorsOf(target).contains(anchor))) {
        dead.add(root.relativize(page) + " has a dead link: " + link.group().substring(1));
      }
    }
  }
  dead.forEach(System.err::println);
  System.exit(dead.isEmpty() ? 0 : 1);
}

List<Path> pagesUnder(File file) {
  String name = file.getName();
  if (file.isFile()) {
    return name.endsWith(".md") ? List.of(file.toPath()) : List.of();
  }
  return Stream.of(file.listFiles((_, child) -> !child.matches("target|node_modules|\\..*")))
      .flatMap(child -> pagesUnder(child).stream())
      .toList();
}

/** As GitHub makes them of headings. */
List<String> anchorsOf(Path page) throws IOException {
  return Files.readAllLines(page).stream()
      .filter(line -> line.startsWith("#"))
      .map(line -> line.replaceAll("^#+ |[^\\w -]", "").replace(' ', '-').toLowerCase(Locale.ROOT))
      .toList();
}
