# shellcheck shell=bash
# Sourced by ./dev, with $root set and maven and lint defined. See journal/decisions/quicker-ci.md.
#
# Maven would test each module only after those that it depends on, and many tests wait on real
# processes rather than compute. So everything is built once, and then lanes of eight processors
# each take one suite after another from a queue. A smaller machine has one lane.

readonly PROCESSORS_OF_A_LANE=8
readonly JARS=(jar:jar jar:test-jar)
readonly LOGS=$root/target/test-logs

# Longest first, so that the lanes end together.
readonly SUITES=(commands drills simulated other-drills files upgrade rest hbase static)

readonly STORE_DRILLS=io/refloat/cli/drill/StoreDrillsTest
readonly NOT_FAST='!*Crash*Test,!*ModelTest,!AdmissionTest'

# Prints a pattern for the tests in these packages, or with ! before a name for those outside it.
packages() {
  local name patterns=()
  for name; do patterns+=("${name%%[a-z]*}io/refloat/${name#!}/**/*Test"); done
  (IFS=, && echo "${patterns[*]}")
}

# Starts the tests that match $2, spread over $1 JVMs. Threads would share one logger, on which
# a simulation listens for errors.
start_tests() {
  start maven "${JARS[@]}" surefire:test -DforkCount="$1" -Dtest="$2" \
    -DtempDir="surefire-$BASHPID-${#started[@]}"
}

start() {
  "$@" &
  started+=($!)
}

start_modules() {
  start_tests "$1" "$(packages coordinator procedure)$2"
  start_tests "$1" "$(packages shard server client)$2"
}

try_release() {
  build_client package && scripts/test-release.sh "$archive" \
    "$root"/clients/client-shaded/target/client/refloat-client-shaded-*.jar \
    "$root"/clients/hbase/target/client/refloat-hbase-*.jar
}

run_suite() {
  local started=() process status=0
  case $1 in
    drills) start_tests 1 $STORE_DRILLS ;;
    other-drills) start_tests 1 "$(packages cli/drill),!$STORE_DRILLS" ;;
    commands) start_tests 1 "$(packages cli '!cli/drill')" ;;
    files)
      start_tests 1 "$(packages fileservice)"
      start_tests 1 "$(packages hdfs)"
      ;;
    simulated)
      start_tests 3 "$(packages drill)"
      start_modules 3 ''
      ;;
    fast) start_modules $((($(processor_count) + 3) / 4)) ",$NOT_FAST" ;;
    rest) # takes whatever the others do not name, so a new test cannot be left out
      start_tests 1 "$(packages gateway)"
      start_tests 1 "**/*Test,$(packages '!'{cli,fileservice,hdfs,drill,coordinator,procedure,shard,server,client,gateway,hbase})"
      ;;
    hbase) start_tests 1 "$(packages hbase)" ;;
    upgrade) start scripts/test-upgrade.sh "$archive" ;;
    static)
      start lint
      start "$JAVA_HOME/bin/java" scripts/CheckLinks.java "$root"
      start "$JAVA_HOME/bin/java" scripts/CheckKnownIssues.java "$root"
      start try_release
      ;;
  esac
  for process in "${started[@]}"; do wait "$process" || status=1; done
  return $status
}

processor_count() { nproc 2>/dev/null || getconf _NPROCESSORS_ONLN; }

# The numbers of the processors that this process may use, one to a line.
own_processors() {
  local range
  for range in $(sed -n 's/^Cpus_allowed_list:\s*//p' /proc/self/status | tr , ' '); do
    seq "${range%-*}" "${range#*-}"
  done
}

# Runs, as lane $1 of $2, each suite that no other lane has taken.
run_lane() {
  local lane=$1 lanes=$2 suite verdict status=0
  if ((lanes > 1)); then
    local each=$(($(processor_count) / lanes))
    taskset -pc "$(own_processors | sed -n "$((lane * each + 1)),+$((each - 1))p" | paste -sd,)" \
      $BASHPID >/dev/null
  fi
  for suite in "${SUITES[@]}"; do
    (set -o noclobber && : >"$LOGS/$suite.log") 2>/dev/null || continue
    SECONDS=0 verdict=passed
    run_suite "$suite" >>"$LOGS/$suite.log" 2>&1 || verdict=FAILED status=1
    [[ $verdict == passed ]] || grep -v '^\[INFO\]' "$LOGS/$suite.log" || true
    echo "dev: the suite '$suite' $verdict in $SECONDS s"
  done
  return $status
}

run_lanes() {
  local lanes=$(($(processor_count) / PROCESSORS_OF_A_LANE)) lane started=() status=0
  if ((lanes < 2)) || ! command -v taskset >/dev/null; then lanes=1; fi
  rm -rf "$LOGS" && mkdir -p "$LOGS"
  echo "dev: testing in $lanes lanes; follow them in ${LOGS#"$root"/}"
  for ((lane = 0; lane < lanes; lane++)); do start run_lane $lane $lanes; done
  for lane in "${started[@]}"; do wait "$lane" || status=1; done
  echo "dev: the slowest classes, in seconds:"
  sed -n 's/.*Time elapsed: \([0-9]*\).* -- in io.refloat./\1 /p' "$LOGS"/*.log | sort -rn | sed -n 1,20p
  return $status
}

# A registry that fails once says nothing about our code.
download() { "$1" || { sleep 10 && "$1"; } || { sleep 60 && "$1"; }; }

# The other programs that a suite runs, or with no name that all do.
install_for() {
  if [[ ${1:-rest} =~ rest|static ]]; then
    download scripts/install-bigtable-clients && download scripts/install-s3-server || return
  fi
  if [[ ${1:-hbase} =~ hbase|static ]]; then download scripts/install-hbase; fi
}

# With a name, only that suite.
test_everything() {
  local suite=${1:-} archive installing
  if [[ " ${SUITES[*]} fast  " != *" $suite "* ]]; then
    echo "dev: there is no suite '$suite'; there are fast ${SUITES[*]}" >&2
    exit 2
  fi
  check_planted
  # It mostly waits for downloads, so the build goes on beside it.
  install_for "$suite" &
  installing=$!
  maven --quiet --threads 8 test-compile "${JARS[@]}" # so that the suites find them made, and write none
  wait $installing
  if [[ ${suite:-static} =~ static|upgrade ]]; then archive=$(./dev release); fi
  if [[ $suite ]]; then run_suite "$suite"; else run_lanes; fi
}
