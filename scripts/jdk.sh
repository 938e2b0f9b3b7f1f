# Sourced. find_jdk exports JAVA_HOME as a JDK that is new enough, or exits with advice.

readonly NEEDED_JAVA=25
readonly JAVA_VECTORS=--add-modules=jdk.incubator.vector
readonly JAVA_ACCESS=(--enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow)

die() {
  printf 'quorate: %s\n' "$1" >&2
  exit 1
}

# Reads the JDK's release file, since starting a JVM to ask would slow every command.
is_usable_jdk() {
  local line
  [[ -x $1/bin/java && -r $1/release ]] || return 1
  # A checkout must compile; a release only runs.
  [[ -x $1/bin/javac || ! -f $home/pom.xml ]] || return 1
  while IFS= read -r line; do
    if [[ $line =~ ^JAVA_VERSION=\"([0-9]+) ]]; then
      ((BASH_REMATCH[1] >= NEEDED_JAVA))
      return
    fi
  done <"$1/release"
  return 1
}

# Asks the java on PATH where it lives, which also sees through version managers' shims.
jdk_on_path() {
  java -XshowSettings:properties -version 2>&1 | sed -n 's/^ *java\.home = //p'
}

use_first_jdk() {
  local candidate
  for candidate in "$@"; do
    if [[ -n $candidate ]] && is_usable_jdk "$candidate"; then
      export JAVA_HOME=$candidate
      return 0
    fi
  done
  return 1
}

find_jdk() {
  use_first_jdk "${JAVA_HOME:-}" "$home/runtime" ||
    use_first_jdk "$(jdk_on_path)" ||
    use_first_jdk /usr/lib/jvm/* /usr/lib64/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
      /Library/Java/JavaVirtualMachines/*/Contents/Home \
      /opt/homebrew/opt/openjdk*/libexec/openjdk.jdk/Contents/Home \
      "${HOME:-}"/Library/Java/JavaVirtualMachines/*/Contents/Home \
      "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* ||
    die "found no JDK $NEEDED_JAVA or later in JAVA_HOME, on PATH or in the usual folders.
Install one (https://adoptium.net, or your system's openjdk-$NEEDED_JAVA-jdk package).
If it is in an unusual folder, set JAVA_HOME to that folder."
}
