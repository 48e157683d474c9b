# shellcheck shell=bash
# Sourced by ./dev, with $root and $JAVA_HOME set. See journal/decisions/fuzzing.md.

campaigns=$root/target/fuzz

fuzz_java() {
  "$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \
    -XX:+EnableDynamicAgentLoading -XX:+UseSerialGC -XX:-OmitStackTraceInFastThrow -Xmx1g \
    -cp "$root/testing/fuzz/target/test-classes:$campaigns/lib/*" "$@"
}

# [--seconds N] [--keep] [NAME...]: one campaign on each decoder, as many at once as there are processors.
fuzz() {
  local seconds=60 keep='' names=() name
  while (($#)); do
    case $1 in
      --seconds) seconds=$2 && shift ;;
      --keep) keep=1 ;;
      *) names+=("$1") ;;
    esac
    shift
  done
  rm -rf "$campaigns/lib" "$campaigns"/*/failed
  mkdir -p "$campaigns"
  if ! maven --threads 4 --projects :refloat-fuzz --also-make -DskipTests -Dfuzz.lib="$campaigns/lib" package \
    >"$campaigns/maven.log" 2>&1; then
    grep -v -E '^\[INFO' "$campaigns/maven.log" >&2
    exit 1
  fi
  local known
  known=$(fuzz_java io.refloat.fuzz.Campaign list)
  ((${#names[@]})) || mapfile -t names <<<"$known"
  for name in "${names[@]}"; do
    grep -qxF -- "$name" <<<"$known" || { echo "dev: the decoders are:" $known >&2 && exit 2; }
  done
  for name in "${names[@]}"; do
    while (($(jobs -rp | wc -l) >= $(nproc))); do wait -n; done
    campaign "$name" "$seconds" "$keep" &
  done
  wait
  ! compgen -G "$campaigns/*/failed" >/dev/null
}

# What a campaign reaches stays in its folder, and the next goes on from there.
campaign() {
  local name=$1 seconds=$2 keep=$3 folder=$campaigns/$1 input
  mkdir -p "$folder" && rm -f "$folder"/finding-*
  if fuzz_java io.refloat.fuzz.Campaign unpack "$name" "$folder/corpus" >"$folder/log" 2>&1 &&
    fuzz_java com.code_intelligence.jazzer.Jazzer --target_class=io.refloat.fuzz.Campaign \
      --target_args="$name" --instrumentation_includes='io.refloat.**:com.google.protobuf.**' \
      --reproducer_path="$folder" -artifact_prefix="$folder/finding-" -use_value_profile=1 \
      -max_len=4096 -timeout=10 -max_total_time="$seconds" "$folder/corpus" >"$folder/log" 2>&1; then
    printf '%-20s %s\n' "$name" "$(sed -nE 's/^#([0-9]+).*DONE +cov: ([0-9]+).*/\1 inputs, \2 edges, no finding/p' "$folder/log")"
    [[ -z $keep ]] || fuzz_java io.refloat.fuzz.Campaign keep "$name" "$folder/corpus"
    return
  fi
  touch "$folder/failed"
  printf '%-20s FAILED; see %s\n' "$name" "${folder#"$root"/}/log"
  grep -m 1 -A 3 -E '^== Java Exception|ERROR' "$folder/log" || true
  # From now on the tests fail too, until it is cured.
  for input in "$folder"/finding-*; do
    [[ ! -f $input ]] || { base64 <"$input" | tr -d '\n' && echo; } >>"$root/testing/fuzz/corpus/$name.findings.txt"
  done
}
