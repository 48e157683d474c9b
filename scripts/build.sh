# shellcheck shell=bash
# Sourced by ./refloat, with $root and $JAVA_HOME set.
#
# Each build is a folder named for a checksum of what went into it, and never changes once it is
# ready. So a rebuild cannot disturb nodes that are running from an older one.

source "$root/scripts/launch.sh"

builds=$root/target/builds

# The path counts because the start-up cache records where its jars were.
sources_checksum() (
  cd "$root"
  {
    echo "$root"
    find pom.xml ./*/*/pom.xml ./*/*/src/main scripts "$JAVA_HOME/release" -type f -exec cksum {} + | LC_ALL=C sort
  } | cksum | cut -d ' ' -f 1
)

# Prints the folder of a ready build of the sources as they are now.
current_build() {
  local build
  until build=$builds/$(sources_checksum) && [[ -e $build/ready ]]; do
    mkdir -p "$builds" && build_in_turn "$build" 9>"$builds/.lock" </dev/null >&2 || exit 1
  done
  echo "$build"
}

build_in_turn() {
  local build=$1
  if command -v flock >/dev/null; then flock 9; fi
  [[ -e $build/ready ]] && return
  echo "refloat: building, which takes up to a few minutes the first time"
  remove_unused_builds
  gather_build "$build" || return 1
  record_startup_cache "$build" || true
  # Sources that changed meanwhile are not the ones that the folder is named for.
  if [[ $build == "$builds/$(sources_checksum)" ]]; then touch "$build/ready"; fi
}

# Makes the folder afresh, with the product in its lib and the drills in its lib/drill.
# Beside lib they would change the common prefix, by which a moved start-up cache finds its jars.
# Fault tests that start nodes themselves compile against lib alone, so that also has the shim.
gather_build() {
  local folder=$1
  gather_jars "$folder" drillcli && mkdir "$folder/lib/drill" || return 1
  "$JAVA_HOME/bin/java" "$root/scripts/AddStackMaps.java" "$folder"/lib/picocli-*.jar || return 1
  mv "$folder"/lib/refloat-drillcli-*.jar "$folder/lib/drill"
  copy_jars "$folder/lib/drill" drill simulation && copy_jars "$folder/lib" cli shim
}

# Makes the folder afresh, with a module and all that it needs in its lib.
gather_jars() {
  local folder=$1 module=$2
  rm -rf "$folder" && mkdir -p "$folder"
  if ! "$root/dev" mvn --threads 4 --projects ":refloat-$module" --also-make -Drefloat.lib="$folder/lib" compile jar:jar \
    >"$folder/maven.log" 2>&1; then
    grep -v -E '^\[INFO' "$folder/maven.log" | sed "/\[Help 1\]/,\$d"
    echo "refloat: the build failed; see $folder/maven.log"
    return 1
  fi
  copy_jars "$folder/lib" "$module"
}

# Takes a folder, and the modules whose own jars go there.
copy_jars() {
  local module
  for module in "${@:2}"; do cp "$root"/*/"$module/target/refloat-$module"-*.jar "$1" || return 1; done
  rm -f "$1"/*-tests.jar # which an earlier run of the tests has left beside them
}

# Keeps the latest, which a command may be about to start, and any that a process is running from.
remove_unused_builds() {
  local running name
  running=$(ps axww -o args= 2>/dev/null) || return 0
  # shellcheck disable=SC2012 # the names are numbers
  for name in $(ls -t "$builds" | tail -n +2); do
    [[ $running == *"$builds/$name/"* ]] || rm -rf "${builds:?}/$name"
  done
}
