# shellcheck shell=bash
# What .ci/run and .ci/quick share: running named parts, and saying why one failed.

logs=build/ci
failed=()
mkdir -p "$logs"

# Runs a command with its output in a log, whose end is shown if it fails.
part() {
  local name=$1 start=$SECONDS log=$logs/$1.log
  shift
  if "$@" >"$log" 2>&1; then
    echo "$name: ok in $((SECONDS - start)) s. $(grep -ahE '^==|% tests passed' "$log" | xargs -d '\n')"
  else
    printf '%s\n' "$(grep -aEv '^ +Start +[0-9]+: | Passed +[0-9.]+ sec$' "$log" | tail -n 300)" \
      "$name: FAILED in $((SECONDS - start)) s"
    return 1
  fi
}

# Runs parts, each a quoted "NAME COMMAND...": at once, or in turn on a small machine.
together() {
  local -A running
  local each words
  for each in "$@"; do
    read -ra words <<<"$each"
    if (($(nproc) >= 16)); then
      part "${words[@]}" &
      running[${words[0]}]=$!
    else
      part "${words[@]}" || failed+=("${words[0]}")
    fi
  done
  for each in "${!running[@]}"; do
    wait "${running[$each]}" || failed+=("$each")
  done
}

# Ends a red run with at most 30 lines, which the failed parts share.
stop_if_failed() {
  ((${#failed[@]} == 0)) && return
  local name log
  for name in "${failed[@]}"; do
    log=$logs/$name.log
    { grep -a '^== ' "$log" || grep -aE 'error:|: [EFW][0-9]{3} ' "$log" || cat "$log"; } |
      tail -n $((29 / ${#failed[@]})) | sed "s/^\(== \)\?/$name: /"
  done
  echo "Failed: ${failed[*]}"
  exit 1
}
