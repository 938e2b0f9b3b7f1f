# What each version's `make` and `finish` share. They set `here` to their own folder and `quorate` to a
# command, and work in the election's folder.
export JAVA_OPTS="-Xmx512m -XX:TieredStopAtLevel=1 -XX:+UseSerialGC"
declare -A pids
trap 'kill $(jobs -pr) 2>/dev/null || true; wait' EXIT

# start PROCESS...   A process is a party, as replica-1, or one part of it, as replica-1/worker=2.
start() {
  local process party part
  for process in "$@"; do
    IFS=/ read -r party part <<<"$process"
    "$quorate" "${party%-*}" run --election "$party/election" --keys "$party/secret.key" ${part:+"--$part"} \
      --data "$party/data${part:+-${part/=/-}}" --threads 2 >>"$party/node.log" 2>&1 &
    pids[$process]=$!
  done
}

# stop SIGNAL PROCESS...
stop() {
  local process
  for process in "${@:2}"; do
    kill "-$1" "${pids[$process]}"
    wait "${pids[$process]}" 2>/dev/null || true
    unset "pids[$process]"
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

# healthy PORT...
healthy() {
  local port
  for port in "$@"; do "${CURL:-curl}" -fsk -m 10 -o /dev/null "https://127.0.0.1:$port/health" || return; done
}

# vote MEMBER ANSWERS [STATE_FOLDER]
vote() {
  timeout 180 "$quorate" vote --election election --id "$(<id)" --code-file "members/$1/code" \
    --data "members/$1/${3:-state}" --answers "$2" --receipt "members/$1/${3:-receipt}.tlog-proof"
}

# post_saved MEMBER   Her device holds a ballot that release 0.6.0 made, and posts it.
post_saved() {
  local file
  for file in "$here/saved-ballots/$1"/*; do
    install -D -m 600 "$file" "members/$1/state/$(<id)/${file##*/}/ballot"
  done
  timeout 180 "$quorate" vote --election election --id "$(<id)" --code-file "members/$1/code" \
    --data "members/$1/state" --receipt "members/$1/receipt.tlog-proof"
}

# begins_no_ballot MEMBER ANSWERS   She is told so, and the nodes and `status` say it too.
begins_no_ballot() {
  local said log
  said=$(exits_with 1 vote "$@" 2>&1)
  grep -q "can begin no ballot.*0\.6\.0" <<<"$said"
  said=$("$quorate" status --election election 2>&1) || true
  grep -q "can begin no ballot" <<<"$said"
  for log in {authority-2,replica-3}/node.log; do grep -q "can begin no ballot" "$log"; done
}

# Prints the first code in its input.
first_code() { grep -oE '([0-9A-Z]{5}-){7}[0-9A-Z]{5}' | sed -n 1p; }

# begin COMMIT [QUORATE]   Enters an empty folder. Without a launcher of that commit, it builds one.
begin() {
  work=$(mktemp -d)
  quorate=${2:-$work/source/quorate}
  if (($# == 1)); then
    mkdir "$work/source"
    git -C "$here/../.." archive "$1" | tar -x -C "$work/source"
  fi
  mkdir -p "$work"/fixture/{registrar,members} && cd "$work/fixture"
}

# make_keys PARTY...
make_keys() {
  for party in "$@"; do
    mkdir "$party"
    "$quorate" keys new "${party%-*}" --keys "$party/secret.key" --card "$party/public.card"
  done
}

# set_up [STEP]   Takes election.toml to a signed election of twelve members, and gives each her code.
# STEP is what each authority adds: its table, or in version 3 its escrow-key.
set_up() {
  [[ -f registrar/members.csv ]] || {
    echo "Member ID,E-mail"
    for m in {1..12}; do echo "$m,member$m@example.org"; done
  } >registrar/members.csv
  "$quorate" election define election.toml --election election
  "$quorate" roll publish registrar/members.csv --election election --secret registrar/roll.secret
  for keys in authority-*/secret.key; do "$quorate" election "${1:-table}" --election election --keys "$keys"; done
  for keys in authority-*/secret.key; do "$quorate" election sign --election election --keys "$keys" --yes; done
  "$quorate" election assemble --election election | sed -n 's/^Election id //p' >id
  cp -p registrar/roll.secret registrar/unissued.secret
  "$quorate" roll issue registrar/members.csv --election election --secret registrar/roll.secret \
    --site https://vote.example.org/ --out registrar/codes.csv
  for m in {1..12}; do
    mkdir members/$m
    grep "member$m@" registrar/codes.csv | first_code >members/$m/code
  done
  for party in authority-* replica-*; do cp -R election "$party/"; done
}

# start_late REPLICA...   Returns once members can vote.
start_late() {
  for party in "$@"; do
    await "$quorate" replica start-late --election "$party/election" --keys "$party/secret.key" --yes
  done
  await "$quorate" status --election election
}

# extend TIME AUTHORITY...
extend() {
  for party in "${@:2}"; do
    "$quorate" election extend --election "$party/election" --keys "$party/secret.key" --closes "$1" --yes
  done
}

pack() {
  rm ./*/node.log
  tar --sort=name --owner=0 --group=0 --numeric-owner --sparse -czf "$here/election.tar.gz" .
  rm -rf "$work"
}

# enter FOLDER PORT...   Enters the archive's files, with this checkout's code.
enter() {
  quorate=$here/../../quorate
  "$quorate" --version
  export QUORATE_NO_BUILD=1
  # The manifest fixes the ports, so runs on one machine take turns.
  exec 9>"/tmp/quorate-${here##*/}.lock"
  flock -w 900 9 || { echo "another run of this election has not ended" >&2 && exit 1; }
  local port
  for port in "${@:2}"; do
    if grep -Eqs "^ *[0-9]+: [0-9A-F]+:$(printf %04X "$port") [0:]+ 0A " /proc/net/tcp{,6}; then
      echo "this election needs the port $port, on which another program listens" >&2 && exit 1
    fi
  done
  mkdir -p "$1" && cd "$1" && tar -xzf "$here/election.tar.gz"
}

# unpack FOLDER PORT...   The same, and the registrar's secret still gives the codes that were sent.
unpack() {
  enter "$@"
  "$quorate" roll issue registrar/members.csv --election election --secret registrar/unissued.secret \
    --site https://vote.example.org/ --out registrar/again.csv
  grep -qF "$(<members/12/code)" registrar/again.csv
}

# An upgrade finds each folder where it was. A stamp states its own birth time, which unpacking changed.
restamp() {
  local stamp born text
  for stamp in $(find . -path '*/sequencer/stamp' -o -path '*/journals/*.stamp'); do
    born=$(stat -c %.3W "$stamp" | tr -d .)
    text=$(sed -E "s/[0-9]{13}/$born/g" "$stamp")
    echo "$text" >"$stamp"
  done
}

# exits_with STATUS COMMAND...
exits_with() {
  local status=0
  "${@:2}" || status=$?
  ((status == $1))
}

# replace_code MEMBER
replace_code() {
  "$quorate" roll replace "$1" --election election --secret registrar/roll.secret --site https://vote.example.org/ |
    first_code >"members/$1/code"
}

# Nodes rebuild what they cannot read, which would hide a format that has changed.
check_nothing_was_rebuilt() {
  for j in 1 2; do grep -q "resuming from the checkpoint" authority-$j/node.log; done
  exits_with 1 grep -E "cannot use|is damaged|torn tail" ./*/node.log
}

# An election with paper ballots has its own.
add_paper() { :; }

# close_and_check YES_COUNTS MEMBER...   The members are those who have voted.
close_and_check() {
  local id authorities=(authority-*) checks=()
  id=$(<id)
  "$quorate" close --election election --keys officer/secret.key --yes
  opened() { "$quorate" status --election election | grep "$1 of $1 authorities have opened"; }
  await opened ${#authorities[@]}
  "$quorate" mirror election --replicas --election "$id" --out record
  for m in "${@:2}"; do
    "$quorate" receipt check "members/$m/receipt.tlog-proof" --election election --id "$id" >"members/$m/check" &
    checks+=($!)
  done
  for check in "${checks[@]}"; do wait "$check"; done
  for m in "${@:2}"; do grep "In the count: yes" "members/$m/check"; done
  add_paper
  "$quorate" result record --election "$id" --out result
  "$quorate" audit record --election "$id" --json | tee audit.json
  tr -d ' \n' <audit.json | grep -qF "\"yes\":[$1]"
}
