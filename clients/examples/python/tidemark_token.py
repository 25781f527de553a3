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
        closed = False

        def note_token() -> None:
            # A broken connection still knows its token.
            if not closed:
                seen = connection.pgconn.parameter_status(b"tidemark.token")
                user.token = max(user.token, int(seen or 0))

        def close() -> None:
            nonlocal closed
            note_token()
            closed = True
            connection.pgconn.finish()

        # psycopg's own forgets the token, or hands the connection to the pool's next borrower.
        connection.close = close  # type: ignore[method-assign]
        try:
            yield connection
            if not closed:
                connection.commit()
        finally:
            del connection.close
            note_token()
