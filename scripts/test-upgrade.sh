#!/usr/bin/env bash
# Takes a release archive. Builds the last release from the history, and has that build's own drill
# upgrade a cluster to the archive under checked load, go back, upgrade again and finalize.
# With --build in place of the archive, it only builds.
set -euo pipefail
readonly LAST_RELEASE=4aec7cd4 # release 0.0.11
readonly SKIPPED=77
root=$(readlink -f "$(dirname "$0")/..")
old=$root/target/release-$LAST_RELEASE

if [[ $(git -C "$root" rev-parse --is-shallow-repository 2>/dev/null) != false ]]; then
  echo "test-upgrade: only a whole clone has the last release" >&2
  exit $SKIPPED
fi

export GIT_CEILING_DIRECTORIES=$root/target # or the old build would give this commit as its own
mkdir -p "$old"
git -C "$root" archive $LAST_RELEASE | tar -x -C "$old"
"$old/refloat" --version
[[ $1 != --build ]] || exit 0

new=$(mktemp -d)
trap 'rm -rf "$new"' EXIT
tar -xzf "$1" -C "$new" --strip-components 1
"$new/bin/refloat" prepare
"$old/refloat" drill rolling-restart --new-build "$new/bin/refloat"
