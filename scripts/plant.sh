# shellcheck shell=bash
# Sourced by ./dev, with $root and $JAVA_HOME set. See journal/decisions/planted-bugs.md.
#
# A patch in testing/drill/planted begins with a line that says what its bug is, and a line "Check: ..."
# that gives the refloat command which catches it. Only the patched files are compiled, into a
# scratch folder that goes ahead of the build on the class path.

planted=$root/testing/drill/planted

list_planted() {
  local patch
  for patch in "$planted"/*.patch; do
    printf '%-32s %s\n' "$(basename "$patch" .patch)" "$(head -n 1 "$patch")"
  done
}

# Fails, naming each one, if the code has changed under any patch.
check_planted() {
  local patch status=0
  for patch in "$planted"/*.patch; do
    (cd "$root" && git apply --check "$patch") && continue
    echo "dev: testing/drill/planted/${patch##*/} no longer applies; plant its bug afresh" >&2
    status=1
  done
  return $status
}

# Arguments after the name replace the patch's own check. Succeeds only if the bug is caught.
plant() {
  local patch=$planted/$1.patch build check
  [[ -f $patch ]] || { echo "dev: there is no such bug; './dev plant' lists them" >&2 && exit 2; }
  read -r -a check < <(sed -n 's/^Check: //p' "$patch")
  (($# == 1)) || check=("${@:2}")
  build=$(current_build)
  scratch=$(mktemp -d)
  trap 'rm -rf "$scratch"' EXIT
  compile_patched "$patch" "$build"

  head -n 1 "$patch"
  SECONDS=0
  "$JAVA_HOME/bin/java" "@$root/scripts/jvm.options" -cp "$scratch/classes:$build/lib/*:$build/lib/drill/*" \
    io.refloat.cli.Main "${check[@]}" --json >"$scratch/verdict" || true
  # A check that could not start has caught nothing.
  if grep -q '"ok" *: *false' "$scratch/verdict"; then
    echo "Caught by '${check[*]}', which ran for $SECONDS s."
  else
    echo "NOT caught by '${check[*]}', which ran for $SECONDS s."
    return 1
  fi
}

compile_patched() {
  local patch=$1 build=$2 file files=()
  while read -r file; do
    mkdir -p "$scratch/$(dirname "$file")" && cp "$root/$file" "$scratch/$file"
    files+=("$scratch/$file")
  done < <(sed -n 's|^+++ b/||p' "$patch")
  (cd "$scratch" && git apply "$patch")
  "$JAVA_HOME/bin/javac" -proc:none -nowarn -cp "$build/lib/*:$build/lib/drill/*" -d "$scratch/classes" "${files[@]}"
}
