# shellcheck shell=bash
# Sourced by ./dev, with $root set and maven defined.
#
# Maven would test each module only after those that it depends on, and most tests wait on real
# processes rather than compute. So everything is built once, and then tested in lanes that run side
# by side, each on eight processors of its own. A smaller machine runs them one after another.

readonly PROCESSORS_OF_A_LANE=8
readonly JARS=(jar:jar jar:test-jar)

# The last lane takes whatever the others do not name, so a new test cannot be left out.
readonly NAMED_LANES=(
  'io/refloat/cli/drill/StoreDrillsTest'
  'io/refloat/cli/**/*Test,!io/refloat/cli/drill/StoreDrillsTest'
  'io/refloat/fileservice/**/*Test,io/refloat/hdfs/**/*Test'
)
readonly OTHER_TESTS='**/*Test,!io/refloat/cli/**,!io/refloat/fileservice/**,!io/refloat/hdfs/**'
readonly LANES=("${NAMED_LANES[@]}" "$OTHER_TESTS")

# The numbers of the processors that this process may use, one to a line.
own_processors() {
  local range
  for range in $(sed -n 's/^Cpus_allowed_list:\s*//p' /proc/self/status 2>/dev/null | tr , ' '); do
    seq "${range%-*}" "${range#*-}"
  done
}

run_lane() {
  maven "${JARS[@]}" surefire:test -Dtest="${LANES[$1]}" -DtempDir="surefire-$1"
}

# Runs every lane whose number leaves the remainder $1 when divided by $2.
run_share_of_lanes() {
  local share=$1 shares=$2 lane status=0
  if ((shares > 1)); then
    local each=$(($(own_processors | wc -l) / shares))
    taskset -pc "$(own_processors | sed -n "$((share * each + 1)),+$((each - 1))p" | paste -sd,)" \
      $BASHPID >/dev/null
  fi
  for ((lane = share; lane < ${#LANES[@]}; lane += shares)); do
    run_lane $lane || status=1
  done
  return $status
}

run_lanes() {
  local shares=$(($(own_processors | wc -l) / PROCESSORS_OF_A_LANE)) share jobs=() status=0
  ((shares <= ${#LANES[@]})) || shares=${#LANES[@]}
  if ((shares < 2)) || ! command -v taskset >/dev/null; then
    run_share_of_lanes 0 1
    return
  fi
  echo "dev: testing in $shares lanes; follow them in target/lane-*.log"
  for ((share = 0; share < shares; share++)); do
    run_share_of_lanes $share $shares >"$root/target/lane-$share.log" 2>&1 &
    jobs+=($!)
  done
  for ((share = 0; share < shares; share++)); do
    wait "${jobs[share]}" || status=1
    cat "$root/target/lane-$share.log"
  done
  return $status
}

# With a number, only that lane; the release is tried with the first.
test_everything() {
  check_planted
  scripts/install-bigtable-clients & # mostly waits for downloads, so the build goes on beside it
  local installing=$!
  lint
  maven --threads 4 package -DskipTests
  wait $installing
  maven --quiet "${JARS[@]}" # so that the lanes find them all made, and write none
  if (($# == 1)); then run_lane "$1"; else run_lanes; fi
  if [[ ${1:-0} == 0 ]]; then scripts/test-release.sh "$(./dev release)"; fi
}
