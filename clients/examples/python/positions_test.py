"""Needs a table item(id, name) in PostgreSQL, one site in libpq's variables, and another's port in FAR_PORT."""

import os

import psycopg
from psycopg_pool import ConnectionPool

from tidemark_token import User, connection_for

# PgBouncer keeps no prepared statements before its release 1.21.
OPTIONS = {"prepare_threshold": None} if os.environ.get("POOLED") else {}

with (
    psycopg.connect(autocommit=True, **OPTIONS) as near,
    ConnectionPool(kwargs=OPTIONS) as nearby,
    ConnectionPool(f"port={os.environ['FAR_PORT']}", kwargs=OPTIONS) as far,
):
    for server in ("''", "'@' || extract(epoch FROM pg_postmaster_start_time())"):
        near.execute("UPDATE item SET name = %s WHERE id = 1", [server])
        [(position,)] = near.execute(f"SELECT pg_current_wal_insert_lsn() || {server}")
        user = User(position)
        # A call that reads nothing, at another site, must leave a token that covers the write.
        with connection_for(nearby, user):
            pass
        with connection_for(far, user) as db:
            assert db.execute("SELECT name FROM item WHERE id = 1").fetchall() == [(server,)]
    with connection_for(far, user := User("1")) as db:
        db.execute("SELECT name FROM item WHERE id = 1")
    assert isinstance(user.token, int) and user.token > 1, user
    # Home makes a timestamp of the position, and the read may have that for its label.
    with connection_for(nearby, user := User("0/0@0.000000")) as db:
        db.execute("SELECT name FROM item WHERE id = 1")
    assert isinstance(user.token, int), user
    # A position that the user gets during a call does not cover what that call writes later.
    with connection_for(nearby, user := User()) as db:
        user.token = position
        db.execute("UPDATE item SET name = 'later' WHERE id = 1")
    with connection_for(far, user) as db:
        assert db.execute("SELECT name FROM item WHERE id = 1").fetchall() == [("later",)]
    for _ in range(10):
        # Such a write counts for every table, so any statement raises a connection's token to it.
        near.execute("DO $$BEGIN EXECUTE format('UPDATE %I SET name = name', 'item'); END$$")
        written = int(near.info.parameter_status("tidemark.token") or 0)
        with connection_for(nearby, user := User()) as db:
            db.execute("SELECT name FROM item WHERE id = 1")
        assert int(user.token) >= written > 0, (user, written)
print("passed")
