# shellcheck shell=bash disable=SC2034
# What the benchmark scripts share: a scratch folder, and a dev cluster that stops with the script.

scripts=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
tidemark=$(readlink -f "$scripts/../../tidemark")
# The checkout whose servers are measured. The load always comes from this one.
servers=$(readlink -f "${SERVERS:-$scripts/../..}")/tidemark
base_port=${BASE_PORT:-7500}
work=${WORK:-$(mktemp -d)}
mkdir -p "$work"
cluster=$work/cluster
dev_pid=
# shellcheck source=bench/scripts/postgres.sh
source "$scripts/postgres.sh"

# Starts a dev cluster with these flags. Its data outlives stop_cluster.
start_cluster() {
  : >"$work/dev.log"
  "$servers" dev --dir "$cluster" --empty --base-port "$base_port" "$@" >>"$work/dev.log" 2>&1 &
  dev_pid=$!
  until grep -q '^ready' "$work/dev.log"; do
    if ! kill -0 "$dev_pid" 2>/dev/null; then
      dev_pid=
      cat "$work/dev.log" >&2
      exit 1
    fi
    sleep 0.2
  done
}

start_standard_cluster() {
  local dev_flags
  read -ra dev_flags <<<"${DEV_FLAGS:-}"
  if [[ -n ${POSTGRES:-} ]]; then
    start_followable_primary
    if ! at_primary 'TABLE bench_data' &>/dev/null; then
      "$tidemark" bench load --site "home=127.0.0.1:$primary_port" --scale "${SCALE:-0.1}"
      at_primary 'VACUUM (FREEZE, ANALYZE)' CHECKPOINT
    fi
    [[ -z ${REPLY_WAIT:-} ]] || at_primary "ALTER ROLE tidemark SET tidemark.reply_wait = '$REPLY_WAIT'"
    dev_flags+=(--postgres "$primary_url")
  fi
  start_cluster --sites "${SITES:-eu=80,ap=250}" --nodes "${NODES:-3}" --loss 1 \
    --memory "${MEMORY:-2g}" --db-memory "${DB_MEMORY:-4g}" "${dev_flags[@]}"
  [[ -z ${POSTGRES:-} ]] || await_copies
}

await_copies() {
  local port
  port=$(jq '[.nodes[] | select(.role == "db")][0].http_port' "$cluster/cluster.json")
  until curl --silent "http://127.0.0.1:$port/v1/cluster" |
    jq -en '[input.postgres.tables[]?.state | ascii_downcase] | any(. == "served") and all(. != "copying")' &>/dev/null; do
    kill -0 "$dev_pid"
    sleep 1
  done
}

run_standard_bench() {
  "$tidemark" bench --dir "$cluster" --launcher "$servers" --scale "${SCALE:-0.1}" "$@"
}

stop_cluster() {
  if [[ -n $dev_pid ]]; then
    kill "$dev_pid"
    wait "$dev_pid" || true
    dev_pid=
  fi
}

clean_up() {
  stop_cluster
  stop_postgres primary
  if [[ -n ${KEEP_LOGS:-} ]]; then
    mkdir -p "$KEEP_LOGS"
    find "$work" -name '*.log' -not -regex '.*/[0-9]+\.log' -exec cp --backup=numbered {} "$KEEP_LOGS" \;
  fi
  [[ -n ${WORK:-} ]] || rm -rf "$work"
}

trap clean_up EXIT
trap 'exit 130' INT TERM
