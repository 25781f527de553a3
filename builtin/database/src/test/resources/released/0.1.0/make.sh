#!/usr/bin/env bash
# Writes folders.zip with a built checkout of v0.1.0: make.sh CHECKOUT. It needs psql and JAVA_HOME.
#
#   lone/db-1      one replica, killed, with a snapshot and later entries only in its Raft log
#   three/db-N     the same for three; one of them was stopped before the last commits
#   backup         a backup of the lone replica
#   restored/db-1  that backup restored, and never started
#   ahead/db-1     restored above the year 2100, so that a recorded outcome does not expire
#   answers        pairs of lines: a query, and the rows that the release gave for it
set -euo pipefail
here=$(dirname "$(readlink -f "$0")")
release=$(readlink -f "$1")
work=$(mktemp -d)
declare -A pids
trap 'kill -9 "${pids[@]}" 2>/dev/null || true; rm -rf "$work"' EXIT
mkdir "$work/out"
cd "$work/out"

sql() { psql -XqAt -F , -R ';' -v ON_ERROR_STOP=1 -h 127.0.0.1 -p 12913 -U tidemark tidemark "$@"; }

start() { # SET N MEMBERS
  "$release/tidemark" db --name "db-$2" --data-dir "$1/db-$2" --db "$3" --memory 256m \
    --node-port "129${2}0" --sql-port "129${2}3" --http-port "129${2}4" >>"$work/log" 2>&1 &
  pids[$2]=$!
}

await() { until curl -sf "127.0.0.1:129${1}4/readyz" >/dev/null; do sleep 0.2; done; }

crash() {
  kill -9 "${pids[@]}"
  wait || true
  pids=()
}

in_process() {
  local lib
  lib=$(find "$release/.tidemark/builds" -mindepth 1 -maxdepth 1 -type d | head -1)
  "$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED -cp "$lib/*" "$here/InProcess.java" "$@"
}

start_all() { # SET COUNT
  local n members=
  for n in $(seq "$2"); do members+=",db-$n=127.0.0.1:129${n}0"; done
  for n in $(seq "$2"); do start "$1" "$n" "${members#,}"; done
  for n in $(seq "$2"); do await "$n"; done
}

start_with_snapshot() { # SET COUNT
  start_all "$@"
  write_early
  crash
  in_process snapshot "$@"
  start_all "$@"
}

write_early() {
  sql <<'SQL'
CREATE TABLE kinds (id int PRIMARY KEY, b boolean, s smallint, l bigint, d double precision,
  n numeric(12, 3), free numeric, t text, v varchar(5), day date, at timestamp(3), tz timestamptz, u uuid);
CREATE INDEX ON kinds (b, s, l, d, n, free, t, v, day, at, tz, u);
INSERT INTO kinds VALUES
  (1, true, 32767, 9223372036854775807, 1.5e300, 123456789.125, 1e30, 'größe 🌊', 'abcde', '2024-02-29',
    '2024-02-29 12:30:45.678', '2024-06-01 00:00:00.123456+02', 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'),
  (2, false, -32768, -9223372036854775807, 'NaN', -0.001, 0.000000000100, '', '', '0001-01-01',
    '1969-12-31 23:59:59.999', '1900-01-01 00:00+00', '00000000-0000-0000-0000-000000000000');
INSERT INTO kinds (id) VALUES (3);
CREATE TABLE guests (id serial PRIMARY KEY, ticket bigint GENERATED ALWAYS AS IDENTITY,
  email text NOT NULL UNIQUE, age int DEFAULT 20 + 1 CHECK (age BETWEEN 0 AND 150), gone int,
  since timestamptz DEFAULT now(), secret uuid DEFAULT gen_random_uuid(),
  CONSTRAINT mail CHECK (email LIKE '%@%' AND lower(email) = email));
INSERT INTO guests (email, gone) VALUES ('a@x', 1), ('b@x', 2), ('c@x', 3);
ALTER TABLE guests ADD COLUMN tier text NOT NULL DEFAULT 'plain';
CREATE UNIQUE INDEX by_gone ON guests (gone);
CREATE TABLE nights (hotel int, night date, price int, PRIMARY KEY (hotel, night));
CREATE INDEX by_price ON nights (price);
INSERT INTO nights SELECT i / 100, date '2025-01-01' + i % 100, i FROM generate_series(0, 2999) i;
CREATE TABLE emptied (id int PRIMARY KEY);
INSERT INTO emptied VALUES (1);
TRUNCATE emptied;
CREATE TABLE dropped (id int PRIMARY KEY);
INSERT INTO dropped VALUES (1);
SQL
}

write_late() {
  sql <<'SQL'
DROP TABLE dropped;
UPDATE nights SET price = price + 10000 WHERE hotel >= 5;
DELETE FROM nights WHERE hotel = 7;
ALTER TABLE guests ADD COLUMN note text;
INSERT INTO guests (email, age, tier, note) VALUES ('d@x', 40, 'gold', 'late');
DELETE FROM guests WHERE email = 'b@x';
CREATE TABLE late (id bigserial PRIMARY KEY, v text UNIQUE);
INSERT INTO late (v) SELECT 'row ' || i FROM generate_series(1, 2500) i;
SQL
}

record_answers() {
  while read -r query; do
    echo "$query"
    sql -c "$query"
  done >answers <<'SQL'
SELECT id, b::text, s, l, d::text, n::text, free::text, t, v, day::text, at::text, tz::text, u::text FROM kinds WHERE id < 3 ORDER BY id
SELECT id FROM kinds WHERE b IS NULL AND s IS NULL AND l IS NULL AND d IS NULL AND n IS NULL AND free IS NULL AND t IS NULL AND v IS NULL AND day IS NULL AND at IS NULL AND tz IS NULL AND u IS NULL
SELECT id FROM kinds WHERE b = true AND s = 32767 AND l = 9223372036854775807 AND d = 1.5e300 AND n = 123456789.125 AND free = 1e30 AND t = 'größe 🌊' AND v = 'abcde' AND day = '2024-02-29' AND at = '2024-02-29 12:30:45.678' AND tz = '2024-06-01 00:00:00.123456+02' AND u = 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'
SELECT id, ticket, email, age, coalesce(gone, 0), tier, coalesce(note, '-'), (since > '2020-01-01' AND secret IS NOT NULL)::text FROM guests ORDER BY id
SELECT id FROM guests WHERE email > 'a@x' ORDER BY email
SELECT id FROM guests WHERE gone = 3
SELECT hotel, night::text, price FROM nights ORDER BY hotel, night
SELECT price, hotel FROM nights WHERE price >= 0 ORDER BY price
SELECT id, v FROM late ORDER BY id
SELECT v FROM late WHERE v >= 'row' ORDER BY v
SELECT count(*) FROM emptied
SQL
}

start_with_snapshot lone 1
write_late
record_answers
"$release/tidemark" backup --data-dir lone/db-1 --to backup
# The backup flushed the state, so this commit is only in the log.
sql -c "CREATE TABLE last (id int PRIMARY KEY)" -c "INSERT INTO last VALUES (7)"
crash

start_with_snapshot three 3
kill "${pids[3]}"
wait "${pids[3]}" || true
unset 'pids[3]'
write_late
crash

"$release/tidemark" restore --from backup --data-dir restored/db-1
"$release/tidemark" restore --from backup --data-dir ahead/db-1 --above 4102444800000000
in_process outcome ahead 1

find . \( -name ballast -o -name 'librocksdbjni*' -o -name control -o -name 'LOG*' \) -delete
"$JAVA_HOME/bin/jar" --create --no-manifest --file "$here/folders.zip" .
