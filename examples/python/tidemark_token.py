"""Carries a user's token through a psycopg pool."""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass

from psycopg import Connection
from psycopg.rows import TupleRow
from psycopg_pool import ConnectionPool


@dataclass
class User:
    """Keep `token` between requests, in a cookie or session."""

    token: int = 0


@contextmanager
def connection_for(pool: ConnectionPool, user: User) -> Iterator[Connection[TupleRow]]:
    """Lends a connection that has the user's token, and raises that token to what it saw.

    Like `pool.connection()`, it commits at the end, or rolls back after an exception.
    """
    with pool.connection() as connection:
        connection.execute("SELECT tidemark.use_token(%s)", [str(user.token)])
        connection.commit()
        try:
            yield connection
            connection.commit()
        finally:
            if not connection.closed:
                seen = connection.info.parameter_status("tidemark.token")
                user.token = max(user.token, int(seen or 0))
