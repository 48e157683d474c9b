#!/usr/bin/env bash
# Takes a release archive. Builds the last release from the history, and has that build's own drill
# upgrade a cluster to the archive under checked load, go back, upgrade again and finalize.
set -euo pipefail
readonly LAST_RELEASE=421a3865 # release 0.0.10
root=$(readlink -f "$(dirname "$0")/..")
archive=$1

if [[ $(git -C "$root" rev-parse --is-shallow-repository 2>/dev/null) != false ]]; then
  echo "test-upgrade: SKIPPED, since only a whole clone has the last release" >&2
  exit 0
fi

scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
mkdir "$scratch"/{old,new}
git -C "$root" archive $LAST_RELEASE | tar -x -C "$scratch/old"
tar -xzf "$archive" -C "$scratch/new" --strip-components 1
"$scratch/new/bin/refloat" prepare
"$scratch/old/refloat" drill rolling-restart --new-build "$scratch/new/bin/refloat"
