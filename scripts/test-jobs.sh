# Sourced by scripts/test. It cuts the parts into jobs, and knows how to run each.
# A job is a line: its expected seconds, its part, and its tests (Java classes, or Node's files).

readonly TIMES=scripts/test-times.txt
# Quick tests share a job until it has this many seconds, since each new JVM must warm up.
readonly JOB_SECONDS=90
# What a test that is not in $TIMES yet is taken to need.
readonly UNKNOWN_SECONDS=30

modules=$(sed -n 's|.*<module>\(.*\)</module>|\1|p' pom.xml | xargs)

is_module() {
  [[ " $modules " == *" $1 "* ]]
}

# Arguments: a module, and a tag or else "untagged".
test_classes() {
  local strays match=(-l -e "^@Tag(\"$2\")")
  [[ $2 != untagged ]] || match=(-L -e '^@Tag("simulator")' -e '^@Tag("prompt")')
  strays=$(find "$1/src/test/java" -name '*Test.java' ! -path "*/org/quorate/$1/*")
  [[ -z $strays ]] || die "these tests are outside org.quorate.$1: $strays"
  { grep -r "${match[@]}" --include='*Test.java' "$1/src/test/java" || true; } |
    sed "s|^$1/src/test/java/||; s|\.java\$||; s|/|.|g"
}

# Reads a part's tests, and prints its jobs.
pack_jobs() {
  awk -v unknown=$UNKNOWN_SECONDS -v part="$1" '
    NR == FNR { if ($2 == part) seconds[$3] = $1; next }
    { print ($1 in seconds ? seconds[$1] : unknown), $1 }' "$TIMES" - | LC_ALL=C sort -k1,1nr -k2 |
    awk -v part="$1" -v full=$JOB_SECONDS '
      function flush() { if (tests) print sum, part tests; sum = 0; tests = "" }
      { sum += $1; tests = tests " " $2; if (sum >= full) flush() }
      END { flush() }'
}

# These get the cores before all others: the longest test, and those that need quick answers.
prompt_jobs() {
  case $1 in
    web/*) (cd "$1" && grep -l '^// Tag: prompt' test/*.test.ts || true) | pack_jobs "$1" ;;
    *) if is_module "$1"; then test_classes "$1" prompt | pack_jobs "$1"; fi ;;
  esac
}

# Most of these run real nodes or browsers against the clock.
ordinary_jobs() {
  case $1 in
    model) ;;
    lint | release) echo all | pack_jobs "$1" ;;
    web/*)
      echo check | pack_jobs "$1"
      (cd "$1" && grep -L '^// Tag: prompt' test/*.test.ts || true) | pack_jobs "$1"
      ;;
    *) test_classes "$1" untagged | pack_jobs "$1" ;;
  esac
}

# These have no real clock, so crowded cores cannot fail them.
clockless_jobs() {
  case $1 in
    model) echo all | pack_jobs "$1" ;;
    *) if is_module "$1"; then test_classes "$1" simulator | pack_jobs "$1"; fi ;;
  esac
}

# It runs one module's tests so that Maven has fetched the test runner, since the jobs have no network.
compile_tests() {
  lock_builds
  maven -ntp -T1C -Dquick test -Dsurefire.includes='org/quorate/base/**/*Test.java'
  local status=$?
  unlock_builds
  return $status
}

# In a copy, so that no test waits for it, and no class left by a quick build passes for checked.
lint_java() (
  copy=$(mktemp -d)
  trap 'rm -rf "$copy"' EXIT
  cp -R --parents mvnw .mvn pom.xml ./*/pom.xml ./*/src web/*/static "$copy"
  home=$copy MAVEN_OPTS="${MAVEN_OPTS:-} -XX:+UseParallelGC -XX:ParallelGCThreads=4 ${JAVA_CHEAP_COMPILER[*]}" \
    maven -ntp -T1C --fail-at-end verify -DskipTests | sed "s|$copy/||g"
)

# Writes no class, so that jobs need not wait for each other. The compile phase does nothing here,
# but Maven finds a module's classes only after it. A simulator's cases run side by side.
run_classes() {
  local compiler="${JAVA_CHEAP_COMPILER[*]}"
  local IFS=, option=-Djunit.jupiter.execution.parallel side_by_side=()
  [[ -z ${CLOCKLESS:-} ]] || side_by_side=("$option.enabled=true" "$option.mode.default=concurrent"
    "$option.mode.classes.default=same_thread" "$option.config.strategy=fixed" "$option.config.fixed.parallelism=4")
  MAVEN_OPTS="${MAVEN_OPTS:-} -XX:TieredStopAtLevel=1 -XX:+UseSerialGC -Xmx512m" \
    maven -o -ntp -pl "$1" -am compile surefire:test -Dmaven.main.skip -Dmaven.resources.skip \
    -DtempDir="surefire-$$" -Dtest.options="$compiler" -Dtest="${*:2}" ${side_by_side[@]+"${side_by_side[@]}"}
}

# Each file has a process of its own in any case. It prints each one's time as Surefire does.
run_node_files() {
  local file started status=0
  cd "$1"
  for file in "${@:2}"; do
    started=$SECONDS
    npm run -s test-files -- "$file" || status=1
    echo "Time elapsed: $((SECONDS - started)) s -- in $file"
  done
  return $status
}

# Arguments: a job without its seconds.
run_tests() {
  case "$1 $2" in
    "compile all") compile_tests ;;
    "lint all") lint_java ;;
    "release all") scripts/check-release ;;
    "model all") scripts/check-model ;;
    web/*" check") (cd "$1" && npm run -s check) ;;
    web/*) run_node_files "$@" ;;
    *) run_classes "$@" ;;
  esac
}
