#!/usr/bin/env bash
# Writes folders.zip with a built checkout of 00d04479: make.sh CHECKOUT URL PORT. URL is an empty
# PostgreSQL database, and four ports from PORT on must be free. It needs psql and JAVA_HOME.
#
#   db-1   a lone mirror, killed, whose rows are only in its Raft log
set -euo pipefail
target=$(dirname "$(readlink -f "$0")")
release=$(readlink -f "$1")
work=$(mktemp -d)
cd "$work"

psql -Xq "$2" <<'SQL'
CREATE TABLE guests (id int PRIMARY KEY);
CREATE TABLE stays (id int PRIMARY KEY, guest int UNIQUE REFERENCES guests);
CREATE FUNCTION one() RETURNS int LANGUAGE sql RETURN 1;
CREATE VIEW regulars AS SELECT guest FROM stays;
INSERT INTO guests VALUES (1), (2), (3);
INSERT INTO stays SELECT id, id FROM guests;
SQL
"$release/tidemark" postgres setup "$2"
"$release/tidemark" db --name db-1 --data-dir db-1 --postgres "$2" --memory 256m \
  --node-port "$3" --sql-port $(($3 + 2)) --http-port $(($3 + 3)) &
node=$!
trap 'kill -9 "$node" 2>/dev/null || true; rm -rf "$work"' EXIT
until curl -sf "127.0.0.1:$(($3 + 3))/metrics" | grep 'state="served"} 2'; do sleep 0.2; done
sleep 1
kill -9 "$node"
wait || true

find . \( -name ballast -o -name 'librocksdbjni*' -o -name control -o -name 'LOG*' \) -delete
"$JAVA_HOME/bin/jar" --create --no-manifest --file "$target/folders.zip" .
