# Sourced. Chooses the JVM's options from the machine, for the launcher and for a drill's nodes.
# journal/jvm-options.md has the measurements.

readonly JAVA_ALWAYS=(-XX:+ExitOnOutOfMemoryError -XX:-UsePerfData -XX:+UseCompactObjectHeaders)

# A vector kernel is hundreds of times slower until it is compiled, and gains nothing from a profile.
readonly JAVA_EARLY_KERNELS=(-XX:CompileCommand=quiet
  '-XX:CompileCommand=CompileThresholdScaling,org.quorate.group.Vector*::*,0.02')

# For a JVM that lives some minutes, compiling is much of its CPU. See journal/test-schedule.md.
readonly JAVA_CHEAP_COMPILER=(-XX:FreqInlineSize=60 -XX:MaxInlineLevel=5 -XX:InlineSmallCode=400
  -XX:LoopOptsCount=5 -XX:-UseSuperWord)

# A load generator plays only some thousands of voters, so it compiles early too.
# See journal/a-voter-for-a-millisecond.md.
readonly JAVA_SHORT_LIFE=(-XX:CompileThresholdScaling=0.1 "${JAVA_CHEAP_COMPILER[@]}")

# What in JAVA_OPTS replaces the launcher's choice.
readonly OWN_COLLECTOR='-XX:\+Use[A-Za-z0-9]+GC' OWN_HEAP='-Xm[xsn]|RAM|HeapSize'

machine_cores() {
  nproc || getconf _NPROCESSORS_ONLN || echo 4
} 2>/dev/null

# The machine's memory in MiB, or the limit of this process's control group if that is less.
machine_mib() {
  local name kib mib group limit
  if [[ -r /proc/meminfo ]] && read -r name kib _ </proc/meminfo; then
    mib=$((kib / 1024))
  else
    mib=$(($(sysctl -n hw.memsize || echo $((4 << 30))) >> 20))
  fi
  [[ -r /proc/self/cgroup ]] && read -r group </proc/self/cgroup
  for name in "${group:+${group#0::}}/memory.max" memory.max memory/memory.limit_in_bytes; do
    if read -r limit <"/sys/fs/cgroup/$name" && [[ $limit =~ ^[0-9]+$ ]] && ((limit >> 20 < mib)); then
      mib=$((limit >> 20))
    fi
  done
  echo "$mib"
} 2>/dev/null

# For choose_jvm_options: sets its $collector and $heap, from the kind $1 and its $cores, $mib and $nodes.
choose_plain_collector() {
  # Nearly all of a node's objects die young, so it pauses for tens of milliseconds.
  ((cores > 2)) && collector=(-XX:+UseParallelGC) || collector=(-XX:+UseSerialGC)
  # What survives once is a connection, a session or an index, and would only be copied again and again.
  collector+=(-XX:InitialTenuringThreshold=1 -XX:MaxTenuringThreshold=1)
  # Otherwise compiled code sets off a full collection as it grows, which it does when a site fails.
  # Now only a code cache that is nearly full does. See journal/collectors.md.
  collector+=(-XX:SweeperThreshold=100)
  local young=$((cores > 4 ? 768 : 192 * cores))
  [[ $1 == node ]] || young=768
  heap=("-Xmx${mib}m" "-Xms$((mib / 2))m" "-Xmn$((young < mib / 3 ? young : mib / 3))m")
  # Touching new pages was two fifths of a busy server's pauses. Doing it at the start takes the
  # memory at once, so it is off unless QUORATE_NODES says that few nodes share the machine.
  # See journal/arithmetic-near-its-floor.md.
  [[ -z ${QUORATE_NODES:-} ]] || ((nodes > 4)) || heap+=(-XX:+AlwaysPreTouch)
  if [[ -r /sys/kernel/mm/transparent_hugepage/enabled &&
    $(</sys/kernel/mm/transparent_hugepage/enabled) == *'[madvise]'* ]]; then
    jvm_options+=(-XX:+UseTransparentHugePages)
  fi
}

# Fills $jvm_options for a process of the kind $1, followed by the options in JAVA_OPTS.
#   node    runs for days. QUORATE_NODES of them share the machine.
#   load    a drill's load generator. It is a node that never gets ZGC: see journal/collectors.md
#   bulk    works through a whole roll or record, and ends
#   brief   does little, so starting is most of its cost
choose_jvm_options() {
  local own collector=() heap=() cores mib nodes=${QUORATE_NODES:-1}
  read -r -a own <<<"${JAVA_OPTS:-}"
  jvm_options=("${JAVA_ALWAYS[@]}")
  [[ $1 == brief ]] || jvm_options+=("${JAVA_EARLY_KERNELS[@]}")
  case $1 in
    brief) collector=(-XX:+UseSerialGC) ;;
    bulk) collector=(-XX:+UseParallelGC) heap=(-XX:MaxRAMPercentage=50 -XX:+UseCompressedOops) ;;
    node | load)
      [[ $nodes =~ ^[1-9][0-9]{0,3}$ ]] || {
        echo "quorate: QUORATE_NODES must be the number of nodes that share this machine." >&2
        exit 2
      }
      cores=$(machine_cores)
      if ((nodes > 2)); then
        # Nodes seldom peak together, so each may use twice an even part of the cores.
        cores=$((2 * cores < nodes ? 1 : 2 * cores / nodes))
        jvm_options+=("-XX:ActiveProcessorCount=$cores")
      fi
      # The other half of the memory is for the page cache and for network buffers.
      mib=$(($(machine_mib) / 2 / nodes))
      mib=$((mib < 384 ? 384 : mib > 8192 ? 8192 : mib))
      if [[ $1 == node && ${QUORATE_NODES:-} == 1 ]] && ((cores > 2 && mib >= 2048)) &&
        ! [[ ${JAVA_OPTS:-} =~ $OWN_COLLECTOR|$OWN_HEAP ]]; then
        # It pauses for under a millisecond, and needs a core to run beside the node. Its pages are
        # small, so a node that grows into new ones runs at half speed. It therefore keeps to a heap
        # that it touched as it started, unless live objects need more. See journal/collectors.md.
        collector=(-XX:+UseZGC)
        heap=("-Xmx${mib}m" "-Xms$((mib / 2))m" "-XX:SoftMaxHeapSize=$((mib / 2))m" -XX:+AlwaysPreTouch)
      else
        choose_plain_collector "$1"
      fi
      jvm_options+=(-XX:MetaspaceSize=128m)
      if [[ $1 == node ]]; then
        # A node compiles while it serves. Inlining less saves a third of that, for 1% of warm speed.
        jvm_options+=(-XX:InlineSmallCode=1000)
      else
        jvm_options+=("${JAVA_SHORT_LIFE[@]}")
      fi
      ;;
  esac
  # The JVM refuses two collectors, and sizes that do not fit together.
  [[ ${JAVA_OPTS:-} =~ $OWN_COLLECTOR ]] || jvm_options+=("${collector[@]}")
  [[ ${JAVA_OPTS:-} =~ $OWN_HEAP ]] || jvm_options+=(${heap[@]+"${heap[@]}"})
  jvm_options+=(${own[@]+"${own[@]}"})
}
