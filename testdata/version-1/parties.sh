# What `make` and `finish` share. Both set `quorate` to a command, and work in the election's folder.
export JAVA_OPTS="-Xmx512m -XX:TieredStopAtLevel=1 -XX:+UseSerialGC"
declare -A pids
trap 'kill "${pids[@]}" 2>/dev/null || true; wait' EXIT

start() {
  for party in "$@"; do
    "$quorate" "${party%-*}" run --election "$party/election" --keys "$party/secret.key" \
      --data "$party/data" --threads 2 >>"$party/node.log" 2>&1 &
    pids[$party]=$!
  done
}

# stop SIGNAL PARTY...
stop() {
  for party in "${@:2}"; do
    kill "-$1" "${pids[$party]}"
    wait "${pids[$party]}" 2>/dev/null || true
    unset "pids[$party]"
  done
}

# Tries a command for three minutes.
await() {
  local deadline=$((SECONDS + 180))
  until "$@"; do
    ((SECONDS < deadline)) || { echo "gave up on: $*" >&2 && tail -n 20 ./*/node.log >&2 && exit 1; }
    sleep 1
  done
}

# vote MEMBER ANSWERS [STATE_FOLDER]
vote() {
  timeout 180 "$quorate" vote --election election --id "$(<id)" --code-file "members/$1/code" \
    --data "members/$1/${3:-state}" --answers "$2" --receipt "members/$1/${3:-receipt}.tlog-proof"
}
