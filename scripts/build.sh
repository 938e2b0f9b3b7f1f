# Sourced, after jdk.sh. build_if_changed sets $lib to a folder of jars that match the sources, with
# the lab's in $lib/lab.
#
# Each build is copied to .build/CHECKSUM, where its jars never change, so that a rebuild cannot
# swap them under a node that is running.

readonly BUILDS=$home/.build
readonly BUILDS_KEPT=4

maven() {
  local program=./mvnw
  command -v mvn >/dev/null && program=mvn
  (cd "$home" && "$program" -B -Dstyle.color=never "$@")
}

source_checksum() {
  (cd "$home" && shopt -s nullglob &&
    find pom.xml ./*/pom.xml ./*/src/main ./*/src/fixtures web/*/static -type f -exec cksum {} + |
    LC_ALL=C sort | cksum | tr ' ' -)
}

# The lock is a link to the holder's process id, so that one left by a killed build is seen as such.
lock_builds() {
  local holder told=
  until ln -s "$$" "$BUILDS/lock" 2>/dev/null; do
    [[ -w $BUILDS ]] || die "cannot write to $BUILDS. Build as the checkout's owner, or use a release."
    holder=$(readlink "$BUILDS/lock") || continue
    if ! kill -0 "$holder" 2>/dev/null; then
      rm -f "$BUILDS/lock"
      continue
    fi
    [[ $told ]] || echo "quorate: waiting for the build in process $holder" >&2
    told=yes
    sleep 0.3
  done
  trap 'rm -f "$BUILDS/lock"' EXIT
}

unlock_builds() {
  rm -f "$BUILDS/lock"
  trap - EXIT
}

build_into() {
  echo "quorate: building (the first build also downloads libraries)" >&2
  rm -rf "$home"/cli/target/{lib,quorate-cli-*.jar} "$home"/lab/target/quorate-lab-*.jar \
    "$home"/*/target/fixtures "$BUILDS/partial"
  maven -q -T1C -Dquick -Dmaven.test.skip=true package >&2 </dev/null ||
    die "the build failed; Maven's messages are above."
  cp -R "$home/cli/target/lib" "$BUILDS/partial"
  cp "$home"/cli/target/quorate-cli-*.jar "$BUILDS/partial"
  mkdir "$BUILDS/partial/lab"
  cp "$home"/lab/target/quorate-lab-*.jar "$home"/{protocol,election}/target/fixtures/*.jar \
    "$BUILDS/partial/lab"
  cp "$home/cli/src/main/classes.list" "$BUILDS/partial"
  mkdir "$BUILDS/partial/cache" # now, since the folder's time of change says which build is newest
  touch "$BUILDS/partial"
  mv "$BUILDS/partial" "$1"
  (cd "$BUILDS" && ls -td [0-9]* | tail -n "+$((BUILDS_KEPT + 1))" | xargs rm -rf)
}

build_if_changed() {
  # QUORATE_NO_BUILD=1 saves the checksum of the sources at each start, and keeps a run on one
  # build. The saving was not measured. Off, since it runs old code after an edit. Set it in a
  # script that has built already and starts many commands. No journal entry covers it.
  if [[ ${QUORATE_NO_BUILD:-} == 1 ]]; then
    lib=$(ls -td "$BUILDS"/[0-9]* 2>/dev/null | sed -n 1p) ||
      die "there is no build yet. Run once without QUORATE_NO_BUILD."
    return
  fi
  lib=$BUILDS/$(source_checksum)
  [[ -d $lib ]] && return
  mkdir -p "$BUILDS"
  lock_builds
  [[ -d $lib ]] || build_into "$lib"
  unlock_builds
}
