"""Carries a user's token through a psycopg pool."""

from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from random import randrange

from psycopg import Connection
from psycopg.rows import TupleRow
from psycopg_pool import ConnectionPool

# A position on a server that no cache knows asks for all that has been saved until now.
UNKNOWN_SERVER = "0/0@0."


@dataclass
class User:
    """Keep `token` between requests, in a cookie or session. It may be a direct writer's."""

    token: int | str = 0


@contextmanager
def connection_for(pool: ConnectionPool, user: User) -> Iterator[Connection[TupleRow]]:
    """Lends a connection that has the user's token, and raises that token to what it saw.

    Like `pool.connection()`, it commits at the end, or rolls back after an exception.
    """
    with pool.connection() as connection:
        given = str(user.token)
        # The borrower must get no open transaction, or it could not choose its isolation.
        autocommit, connection.autocommit = connection.autocommit, True
        try:
            connection.execute("SELECT tidemark.use_token(%s)", [given])
        finally:
            if not connection.closed:
                connection.autocommit = autocommit
        closed = False

        def note_token() -> None:
            # A broken connection still knows its token.
            seen = None if closed else connection.pgconn.parameter_status(b"tidemark.token")
            if seen is None or seen == b"0":
                return
            if str(user.token).isdecimal():
                user.token = max(int(user.token), int(seen))
            elif user.token == given:
                # A position is covered by whatever a connection has seen since it was given it.
                user.token = int(seen)
            else:
                # Unlike one that was given earlier, which a call beside this one may be about to replace.
                user.token = f"{UNKNOWN_SERVER}{randrange(100_000, 1_000_000)}"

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
