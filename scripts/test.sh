# shellcheck shell=bash
# Sourced by ./dev, with $root set and maven and lint defined. See journal/decisions/quicker-ci.md.
#
# Everything is built once. Then come the suites that only compute, all together, since no clock
# judges them. Last come those on real time: lanes of eight processors each take one after another
# from a queue, with one test JVM to a lane. A smaller machine has one lane.

readonly PROCESSORS_OF_A_LANE=8
readonly GIB_OF_A_JVM=3
readonly JARS=(jar:jar jar:test-jar)
readonly LOGS=$root/target/test-logs
readonly SKIPPED=77

readonly COMPUTING=(simulated modules static)
# Longest first, so that the lanes end together.
readonly ON_REAL_TIME=(drills other-drills commands hbase stored upgrade files hdfs gateway rest release threads)

readonly MODULES=(coordinator procedure shard server client)
readonly STORE_DRILLS=io/refloat/cli/drill/StoreDrillsTest
readonly LONGEST_SIMULATIONS=FirstSeedsTest,MiddleSeedsTest,LastSeedsTest,SimulatedRunTest,WideRunTest,FileServiceRunTest
readonly NOT_FAST='!*Crash*Test,!*ModelTest,!AdmissionTest'
readonly SIGNS_OF_REAL_TIME='Environment\.system\(\)|System\.nanoTime|Thread\.sleep|Awaitility|@Timeout|ProcessBuilder|Socket\b|GrpcNetwork'

# Prints a pattern for the tests in these packages, or with ! before a name for those outside it.
packages() {
  local name patterns=()
  for name; do patterns+=("${name%%[a-z]*}io/refloat/${name#!}/**/*Test"); done
  (IFS=, && echo "${patterns[*]}")
}

# Prints a pattern for those tests of the simulated packages that use a real clock, process or
# socket. With ! it is for all others.
real_ones() {
  local name
  for name in drill "${MODULES[@]}"; do
    grep -rlE --include='*Test.java' "$SIGNS_OF_REAL_TIME" "$root"/*/*/src/test/java/io/refloat/"$name"
  done | sed "s,.*/src/test/java/,${1:-},; s,\.java$,," | paste -sd,
}

start() {
  "$@" &
  started+=($!)
}

# Fails if anything that was started has.
await_started() {
  local process status=0
  for process in "${started[@]}"; do wait "$process" || status=$?; done
  return $status
}

# Runs the tests that match $1, with Maven's options after that.
run_tests() { maven "${JARS[@]}" surefire:test -Dtest="$1" -DtempDir="surefire-$BASHPID" "${@:2}"; }

# Starts the tests that match $2 on $1 percent of the machine. They get JVMs of their own, since
# threads would share one logger, on which a simulation listens for errors.
start_computing() {
  local room=$(($(memory_gib) / GIB_OF_A_JVM)) processors
  processors=$(processor_count)
  ((room < processors)) || room=$processors
  start run_tests "$2,$(real_ones !)" -DforkCount=$(((room * $1 + 99) / 100)) \
    -Dtest.processors=-XX:ActiveProcessorCount=$((processors < PROCESSORS_OF_A_LANE ? processors : PROCESSORS_OF_A_LANE))
}

start_modules() {
  start_computing 12 "$(packages coordinator procedure)$1"
  start_computing 12 "$(packages shard)$1"
  start_computing 6 "$(packages server client)$1"
}

try_release() {
  scripts/test-release.sh "$archive" \
    "$root"/clients/client-shaded/target/client/refloat-client-shaded-*.jar \
    "$root"/clients/hbase/target/client/refloat-hbase-*.jar
}

run_suite() {
  local started=()
  case $1 in
    simulated) # the longest have JVMs of their own, or one might begin last and run alone
      start_computing 18 "$LONGEST_SIMULATIONS"
      start_computing 40 "$(packages drill),!${LONGEST_SIMULATIONS//,/,!}"
      ;;
    modules) start_modules '' ;;
    fast) start_modules ",$NOT_FAST" ;;
    static)
      start lint
      start "$JAVA_HOME/bin/java" scripts/CheckLinks.java "$root"
      start "$JAVA_HOME/bin/java" scripts/CheckKnownIssues.java "$root"
      ;;
    drills) start run_tests $STORE_DRILLS ;;
    other-drills) start run_tests "$(packages cli/drill),!$STORE_DRILLS" ;;
    commands) start run_tests "$(packages cli '!cli/drill' '!cli/upgrade')" ;;
    stored) start run_tests "$(packages cli/upgrade)" ;;
    files) start run_tests "$(packages fileservice)" ;;
    hdfs | gateway | hbase) start run_tests "$(packages "$1")" ;;
    threads) start run_tests "$(real_ones)" ;;
    rest) # takes whatever the others do not name, so a new test cannot be left out
      start run_tests "**/*Test,$(packages '!'{cli,fileservice,hdfs,gateway,hbase,drill} "${MODULES[@]/#/!}")"
      ;;
    upgrade) start scripts/test-upgrade.sh "$archive" ;;
    release) start try_release ;;
  esac
  await_started
}

processor_count() { nproc 2>/dev/null || getconf _NPROCESSORS_ONLN; }

memory_gib() { awk '/^MemTotal/ { print int($2 / 1048576) }' /proc/meminfo; }

# The numbers of the processors that this process may use, one to a line.
own_processors() {
  local range
  for range in $(sed -n 's/^Cpus_allowed_list:\s*//p' /proc/self/status | tr , ' '); do
    seq "${range%-*}" "${range#*-}"
  done
}

# Prints the ticks that a virtual machine's host has withheld, and those in which there was work.
processor_ticks() { awk '/^cpu / { print $9, $2 + $3 + $4 + $7 + $8 + $9 }' /proc/stat; }

# Runs a suite into its log, unless another lane has taken it, and notes its failures.
report_suite() {
  local suite=$1 log=$LOGS/$1.log began=$SECONDS status=0 verdict stolen busy stolen_now busy_now host
  (set -o noclobber && : >"$log") 2>/dev/null || return 0
  read -r stolen busy < <(processor_ticks)
  run_suite "$suite" >>"$log" 2>&1 || status=$?
  read -r stolen_now busy_now < <(processor_ticks)
  host="the host withheld $((100 * (stolen_now - stolen) / (busy_now - busy + 1)))% of the processor time"
  case $status in
    0) verdict=passed ;;
    "$SKIPPED") verdict="was SKIPPED ($(tail -n 1 "$log"))" ;;
    *)
      verdict=FAILED
      grep -v '^\[INFO\]' "$log" || true
      awk -v suite="$suite" -v host="$host" -f scripts/list-failures.awk "$log" >>"$LOGS/failures"
      ;;
  esac
  echo "dev: the suite '$suite' $verdict in $((SECONDS - began)) s; $host"
}

# Takes this lane's number, and how many there are.
run_lane() {
  local lane=$1 lanes=$2 suite
  if ((lanes > 1)); then
    local each=$(($(processor_count) / lanes))
    taskset -pc "$(own_processors | sed -n "$((lane * each + 1)),+$((each - 1))p" | paste -sd,)" \
      $BASHPID >/dev/null
  fi
  for suite in "${ON_REAL_TIME[@]}"; do report_suite "$suite"; done
}

run_all() {
  local lanes=$(($(processor_count) / PROCESSORS_OF_A_LANE)) lane suite started=()
  if ((lanes < 2)) || ! command -v taskset >/dev/null; then lanes=1; fi
  rm -rf "$LOGS" && mkdir -p "$LOGS"
  echo "dev: built in $SECONDS s; follow the suites in ${LOGS#"$root"/}"
  for suite in "${COMPUTING[@]}"; do start report_suite "$suite"; done
  start build_for ''
  await_started
  started=()
  for ((lane = 0; lane < lanes; lane++)); do start run_lane $lane $lanes; done
  await_started
  echo "dev: the slowest classes, in seconds:"
  sed -n 's/.*Time elapsed: \([0-9]*\).* -- in io.refloat./\1 /p' "$LOGS"/*.log | sort -rn | sed -n 1,20p
  if [[ -e $LOGS/failures ]]; then
    cat "$LOGS/failures"
    return 1
  fi
  echo "dev: no suite failed, in $SECONDS s"
}

# A registry that fails once says nothing about our code.
download() { "$1" || { sleep 10 && "$1"; } || { sleep 60 && "$1"; }; }

# The other programs that a suite runs, or with no name that all do.
install_for() {
  if [[ ${1:-gateway} =~ gateway|release ]]; then download scripts/install-bigtable-clients || return; fi
  if [[ ${1:-rest} =~ rest|release ]]; then download scripts/install-s3-server || return; fi
  if [[ ${1:-hbase} =~ hbase|release ]]; then download scripts/install-hbase; fi
}

# Likewise the builds that it tries. They have folders of their own, so tests may run beside them.
build_for() {
  if [[ ${1:-release} == release ]]; then build_client package || return; fi
  if [[ ${1:-upgrade} == upgrade ]]; then scripts/test-upgrade.sh --build || (($? == SKIPPED)); fi
}

# With a name, only that suite.
test_everything() {
  local suite=${1:-} archive installing
  if [[ " ${COMPUTING[*]} ${ON_REAL_TIME[*]} fast  " != *" $suite "* ]]; then
    echo "dev: there is no suite '$suite'; there are fast ${COMPUTING[*]} ${ON_REAL_TIME[*]}" >&2
    exit 2
  fi
  check_planted
  # It mostly waits for downloads, so the build goes on beside it.
  install_for "$suite" &
  installing=$!
  maven --quiet --threads 8 test-compile "${JARS[@]}" # so that the suites find them made, and write none
  wait $installing
  if [[ ${suite:-release} =~ release|upgrade ]]; then archive=$(./dev release); fi
  if [[ $suite ]]; then build_for "$suite" && run_suite "$suite"; else run_all; fi
}
