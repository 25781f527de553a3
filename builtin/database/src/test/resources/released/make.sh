#!/usr/bin/env bash
# Writes folders.zip with a built checkout: make.sh CHECKOUT FOLDER. It needs psql and JAVA_HOME.
# The folder 0.2.0 is from 0f23840, the last build whose folders said "tidemark database 1", and
# format-2 is from c7923c7b.
#
#   lone/db-1   one replica, killed, with entries that are only in its Raft log
#   backup      a backup of it
#   restored/db-1  restored from that with a bound in the future, and killed after one more commit;
#               only in format-2
#   answers     pairs of lines: a query, and the rows that the build gave for it
set -euo pipefail
target=$(readlink -f "$2")
release=$(readlink -f "$1")
work=$(mktemp -d)
mkdir "$work/out"
cd "$work/out"

start() {
  "$release/tidemark" db --name db-1 --data-dir "$1" --db db-1=127.0.0.1:8990 --memory 256m \
    --node-port 8990 --sql-port 8993 --http-port 8994 >"$work/log" 2>&1 &
  replica=$!
  until curl -sf 127.0.0.1:8994/readyz >/dev/null; do sleep 0.2; done
}
trap 'kill -9 "$replica" 2>/dev/null || true; rm -rf "$work"' EXIT
start lone/db-1

sql() { psql -XqAt -F , -R ';' -v ON_ERROR_STOP=1 -h 127.0.0.1 -p 8993 -U tidemark tidemark "$@"; }

# All that 0.1.0 could not store: dropped columns, a sequence that keeps its name, and one that was set.
sql <<'SQL'
CREATE TABLE people (id serial PRIMARY KEY, gone int, name text UNIQUE, age int CHECK (age > 0));
INSERT INTO people (gone, name, age) VALUES (1, 'a', 10), (2, 'b', 20);
ALTER TABLE people DROP COLUMN gone;
ALTER TABLE people ADD COLUMN tier text NOT NULL DEFAULT 'plain';
ALTER TABLE people RENAME COLUMN name TO handle;
ALTER TABLE people RENAME TO guests;
SELECT setval('people_id_seq', 100);
INSERT INTO guests (handle, age, tier) VALUES ('c', 30, 'gold');
CREATE TABLE nights (id int PRIMARY KEY, price int);
CREATE INDEX ON nights (price);
INSERT INTO nights SELECT i, i FROM generate_series(1, 3000) i;
UPDATE nights SET price = price + 10000;
SQL
while read -r query; do
  echo "$query"
  sql -c "$query"
done >answers <<'SQL'
SELECT * FROM guests ORDER BY id
SELECT id FROM guests WHERE handle > 'a' ORDER BY handle
SELECT count(*), min(price), max(price) FROM nights WHERE price > 0
SQL
"$release/tidemark" backup --data-dir lone/db-1 --to backup
commit_and_kill() {
  sql -c "CREATE TABLE last (id int PRIMARY KEY)" -c "INSERT INTO last VALUES (7)"
  kill -9 "$replica"
  wait || true
}
commit_and_kill
"$release/tidemark" restore --from backup --data-dir restored/db-1 --above 4000000000000000
start restored/db-1
commit_and_kill

find . \( -name ballast -o -name 'librocksdbjni*' -o -name control -o -name 'LOG*' \) -delete
"$JAVA_HOME/bin/jar" --create --no-manifest --file "$target/folders.zip" .
