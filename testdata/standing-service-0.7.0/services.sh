# What this folder's `make` and `finish` share, after parties.sh.
readonly HOSTS=(North South West East) DESK=http://127.0.0.1:11910

# host NAME WORD...
host() { "$quorate" host "${@:2}" --data "$1"; }

start_services() {
  local name
  for name in "${HOSTS[@]}"; do
    QUORATE_NODES=4 "$quorate" host run --data "$name" >>"$name/node.log" 2>&1 &
    pids[$name]=$!
  done
  "$quorate" desk run desk --name Kestrel --site https://vote.example.org/ --listen 127.0.0.1:11910 \
    --site-listen 127.0.0.1:11911 --smtp smtp://127.0.0.1:11912 --from vote@example.org >>desk.out 2>&1 &
  pids[desk]=$!
  await healthy 1190{1..4}
  await curl -fs -o /dev/null $DESK/
  visit /sign-in -H "Origin: $DESK" -d name=organiser --data-urlencode "password=$(sed -n 's/^Password *//p' desk.out)"
}

# visit PATH [CURL_OPTION...]   Leaves the answer in `page`, and prints its address.
visit() { curl -sSL --fail-with-body -m 60 -b cookies -c cookies -o page -w '%{url_effective}\n' "$DESK$1" "${@:2}"; }

# press PAGE TARGET NAME=VALUE...   Sends a page's fields, with these in place of its own.
press() {
  local -A fields
  local field options=()
  visit "$1" >/dev/null
  while IFS= read -r field; do fields[${field%%=*}]=${field#*=}; done < <(
    grep -oP '<input (?!type="checkbox)[^>]*name="\K\w+" value="[^"]*' page | sed 's/" value="/=/; s/&#x3D;/=/g'
    printf '%s\n' "${@:3}"
  )
  for field in "${!fields[@]}"; do
    if [[ ${fields[file]:-} ]]; then
      [[ $field == file ]] || options+=(--form-string "$field=${fields[$field]}")
    else
      options+=(--data-urlencode "$field=${fields[$field]}")
    fi
  done
  visit "$2" -H "Origin: $DESK" "${options[@]}" ${fields[file]:+-F "file=@${fields[file]}"}
}

# step VOTE PAGE ACTION NAME=VALUE...
step() { press "/votes/$1/$2" "/votes/$1/$2" "action=$3" "${@:4}"; }

# shows VOTE PAGE WORDS
shows() { visit "/votes/$1/$2" >/dev/null && grep -qF "$3" page; }

# id_at HOST STATE TITLE   Prints the id of the vote that stands so, or fails.
id_at() { host "$1" status | grep -E "^[0-9a-f]{16} +$2 .*$3" | cut -c1-16; }

election_id() { sha256sum "desk/votes/$1/site/manifest" | cut -c1-64; }

# cast VOTE MEMBER ANSWER
cast() {
  local site=desk/votes/$1/site own=members/$1/$2
  timeout 180 "$quorate" vote --election "$site" --id "$(election_id "$1")" \
    --code-file "$own/code" --data "$own/state" --answers "$3" --receipt "$own/receipt.tlog-proof"
}

# roll VOTE WORD...
roll() { "$quorate" roll "${@:2}" --election "desk/votes/$1/election" --secret "desk/votes/$1/roll.secret"; }

publish_result() {
  step "$1" prepare/result close_early sure=on
  opened() { "$quorate" status --election "desk/votes/$1/site" | grep "3 of 3 authorities have opened"; }
  await opened "$1"
  step "$1" prepare/result publish_result
  await shows "$1" prepare/result "Delete the members"
}
