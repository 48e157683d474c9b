# shellcheck shell=bash
# Sourced by ./dev, after build.sh.

# Prints the archive's path. Beside it go the -gateway, -hdfs, -s3 and -ycsb archives, to be unpacked over it by
# those who want them.
make_release() {
  local build name module
  build=$builds/$(sources_checksum)
  # Not a whole build, whose start-up cache the archive would leave behind.
  [[ -e $build/ready ]] || { build=$root/target/release && gather_build "$build" >&2; } || exit 1
  name=refloat-$(sed -n 's|^  <version>\(.*\)</version>|\1|p' "$root/pom.xml")
  staging=$(mktemp -d)
  trap 'rm -rf "$staging"' EXIT
  gather_release "$build" "$staging/$name"
  tar -czf "$staging/archive" -C "$staging" "$name"
  mv "$staging/archive" "$root/target/$name.tar.gz"
  for module in gateway hdfs s3 ycsb; do
    "$root/scripts/build-add-on" $module "$build/lib-$module" || exit 1
    cp -R "$build/lib-$module" "$staging/$name"
    tar -cf "$root/target/$name-$module.tar" -C "$staging" "$name/lib-$module"
  done
  echo "$root/target/$name.tar.gz"
}

gather_release() {
  local build=$1 into=$2
  mkdir -p "$into"/{bin,scripts}
  cp -R "$build"/lib "$root/LICENSE" "$into"
  mv "$into"/lib/refloat-shim-*.jar "$into/lib/drill"
  cp "$root/scripts/released-refloat" "$into/bin/refloat"
  cp "$root"/scripts/{jdk.sh,launch.sh,jvm.options} "$into/scripts"
  cp -R "$root"/{README.md,CHANGELOG.md,deploy,docs,examples,journal} "$into"
  unlink_sources "$into"
  git -C "$root" describe --always --dirty --abbrev=12 >"$into/COMMIT" 2>/dev/null || echo unknown >"$into/COMMIT"
  list_jars "$into/lib"
}

# The archive has no sources, so its pages keep only the words of their links to them.
unlink_sources() {
  local sources='CONTRIBUTING|pom.xml|(base|clients|files|models|scripts|store|testing|tools)/'
  find "$1" -name '*.md' -exec sed -i -E "s,\[([^]]*)\]\((\.\./)*($sources)[^)]*\),\1,g" {} +
}

# One jar names the others. With lib/* their order would be the file system's, which a copy does
# not keep, and the start-up cache fits only the order that it was recorded with.
list_jars() (
  cd "$1"
  { echo "Class-Path: " && printf '  %s\n' *.jar; } >manifest
  "$JAVA_HOME/bin/jar" --create --file refloat.jar --manifest manifest
  rm manifest
)
