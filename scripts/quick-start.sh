# Sourced, after jvm-options.sh. use_quick_start fills $quick_start with the JVM options that get a node
# back to work soon after a restart. journal/restart-recovery.md has the measurements.

# An attempt that failed or was killed keeps others from trying for this long.
readonly ARCHIVE_RETRY_MINUTES=10

# Writes the class archive $1, with the JVM options that follow. That JVM only reads the jars and
# runs none of their code, so an archive cannot hold a secret. It gets its name once it is on disk.
make_archive() {
  local archive=$1 work=$1.partial
  find "$work" -prune -mmin "+$ARCHIVE_RETRY_MINUTES" -exec rm -r {} + || true
  mkdir -p "${archive%/*}" && mkdir "$work" || return 0
  [[ -f $archive ]] || {
    nice "$JAVA_HOME/bin/java" "$JAVA_VECTORS" "${JAVA_ACCESS[@]}" "${@:2}" -Xshare:dump \
      -XX:SharedClassListFile="$lib/classes.list" -XX:SharedArchiveFile="$work/$$" -cp "$node_path" &&
      sync "$work/$$" && mv "$work/$$" "$archive"
  } && rmdir "$work"
  return 0
} >/dev/null 2>&1 </dev/null

# $1 says how to make a missing archive: in the foreground, or in the background for the next start.
use_quick_start() {
  [[ -f $lib/classes.list ]] || return 0

  # An archive fits one JDK, one set of jars and one layout of objects, which the heap's size sets.
  local option layout=() key
  for option in "${jvm_options[@]}"; do
    case $option in
      -Xshare:* | -XX:*SharedArchive* | -XX:AOT*) return 0 ;;
      # The launcher's own sizes all have the usual layout.
      -Xmx[0-9][0-9][0-9]m | -Xmx[0-9][0-9][0-9][0-9]m | -XX:MaxRAMPercentage=50 | \
        -XX:+UseCompressedOops) ;;
      -Xmx* | -XX:MaxHeapSize=* | -XX:MaxRAM* | -XX:?UseCompressed* | -XX:?UseCompactObjectHeaders | \
        -XX:+UseZGC) layout+=("$option") ;;
    esac
  done
  key=$({ echo "${layout[*]-}" && cat "$JAVA_HOME/release" &&
    LC_ALL=C TZ=UTC0 ls -lLn "$JAVA_HOME/lib/modules" "$lib"/*.jar; } 2>/dev/null | cksum) || return 0
  local archive=${CACHE_DIRECTORY:-$lib/cache}/classes-${key%% *}.jsa

  if [[ ! -f $archive && $1 == foreground ]]; then
    make_archive "$archive" ${layout[@]+"${layout[@]}"}
  elif [[ ! -f $archive ]]; then
    (make_archive "$archive" ${layout[@]+"${layout[@]}"} >/dev/null 2>&1 &)
  fi
  # The JVM checks the archive, and starts without it if it is damaged or does not fit.
  [[ -r $archive ]] || return 0
  quick_start=(-XX:SharedArchiveFile="$archive" -XX:+VerifySharedSpaces '-Xlog:cds*=off,aot*=off')
}
