"""Needs a table item(id, name) in PostgreSQL, one site in libpq's variables, and another's port in FAR_PORT."""

import os

import psycopg
from psycopg_pool import ConnectionPool

from tidemark_token import User, connection_for

with (
    psycopg.connect(autocommit=True) as near,
    ConnectionPool() as nearby,
    ConnectionPool(f"port={os.environ['FAR_PORT']}") as far,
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
print("passed")
