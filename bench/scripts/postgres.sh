# shellcheck shell=bash disable=SC2154
# A PostgreSQL primary and hot standby for the benchmarks, tuned as an operator would tune them.

primary_port=$((base_port + 900))
standby_port=$((base_port + 901))
postgres_dir=$work/postgres
primary_url=postgresql://tidemark@127.0.0.1:$primary_port/tidemark
followable=('wal_level = logical' 'max_slot_wal_keep_size = 16GB' 'max_connections = 100')

# PostgreSQL refuses to run as root.
as_postgres_user() {
  if ((EUID == 0)); then
    (cd / && setpriv --reuid=nobody "$@")
  else
    "$@"
  fi
}

# create_primary CPUS [SETTING...]
create_primary() {
  chmod a+x "$work"
  mkdir -m 777 "$postgres_dir"
  as_postgres_user initdb -D "$postgres_dir/primary" -U tidemark -A trust -E UTF8 --locale=C >/dev/null
  cat >>"$postgres_dir/primary/postgresql.conf" <<CONF
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
max_connections = 600
shared_buffers = 8GB
max_wal_size = 16GB
checkpoint_timeout = 30min
random_page_cost = 1.1
jit = off
max_parallel_workers_per_gather = 0
plan_cache_mode = force_generic_plan
hot_standby_feedback = on
CONF
  printf '%s\n' "${@:2}" >>"$postgres_dir/primary/postgresql.conf"
  start_postgres primary "$primary_port" "$1"
  createdb -h 127.0.0.1 -p "$primary_port" -U tidemark tidemark
}

# One that Tidemark can run in front of. It keeps the data of an earlier run in the same folder.
start_followable_primary() {
  local cpus=${POSTGRES_CPUS:-$(taskset -cp $$ | awk '{print $NF}')}
  if [[ -d $postgres_dir/primary ]]; then
    start_postgres primary "$primary_port" "$cpus"
  else
    create_primary "$cpus" "${followable[@]}" \
      "shared_buffers = ${SHARED_BUFFERS:-8GB}" "max_wal_size = ${MAX_WAL_SIZE:-16GB}"
  fi
}

# Runs each argument as a statement at the primary.
at_primary() {
  local statement
  for statement; do
    psql -qAtX -v ON_ERROR_STOP=1 "$primary_url" -c "$statement"
  done
}

create_standby() {
  psql -q -h 127.0.0.1 -p "$primary_port" -U tidemark -c 'CREATE EXTENSION pg_prewarm' -c 'VACUUM (FREEZE, ANALYZE)'
  as_postgres_user pg_basebackup -h 127.0.0.1 -p "$primary_port" -U tidemark -D "$postgres_dir/standby" -R -c fast
}

# The primary must be stopped. Tidemark gets a server of its own, whose writes the standby never needs.
copy_primary_to_front() {
  cp -a "$postgres_dir/primary" "$postgres_dir/fronted"
  printf '%s\n' "${followable[@]}" >>"$postgres_dir/fronted/postgresql.conf"
}

# A run starts from the primary's rows, so a standby that is still behind would seem to answer wrongly.
await_replay() {
  local written
  written=$(at_primary 'SELECT pg_current_wal_lsn()')
  until [[ $(psql -qAtX -h 127.0.0.1 -p "$standby_port" -U tidemark -c "SELECT pg_last_wal_replay_lsn() >= '$written'") != f ]]; do
    sleep 0.2
  done
}

# start_postgres NAME PORT CPUS
start_postgres() {
  stop_postgres "$1"
  as_postgres_user taskset -c "$3" pg_ctl -s start -D "$postgres_dir/$1" -l "$postgres_dir/$1.log" -o "-p $2"
}

stop_postgres() {
  if [[ -f $postgres_dir/$1/postmaster.pid ]]; then
    as_postgres_user pg_ctl -s stop -D "$postgres_dir/$1"
  fi
}

# Starts the standby on these CPUs, and describes both servers to bench.
start_standby() {
  start_postgres standby "$standby_port" "$1"
  cat >"$postgres_dir/cluster.json" <<JSON
{"nodes": [
  {"name": "primary", "role": "db", "site": "home", "sql_port": $primary_port,
   "pid": $(head -1 "$postgres_dir/primary/postmaster.pid")},
  {"name": "standby", "role": "cache", "site": "eu", "sql_port": $standby_port,
   "pid": $(head -1 "$postgres_dir/standby/postmaster.pid")}]}
JSON
}
