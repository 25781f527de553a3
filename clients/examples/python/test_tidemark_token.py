"""Needs a cluster: one site in libpq's variables, and another's port in FAR_PORT."""

import os
import socket
import unittest
from datetime import date, datetime, timezone
from decimal import Decimal
from uuid import uuid4

import psycopg
from psycopg_pool import ConnectionPool

from tidemark_token import User, connection_for


class PsycopgTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls) -> None:
        with psycopg.connect(autocommit=True) as connection:
            connection.execute(
                """CREATE TABLE readings (id bigint PRIMARY KEY, value integer, price numeric,
                     day date, at timestamptz, code uuid, note text, ratio float8)"""
            )

    def test_values_come_back_in_text_and_binary(self) -> None:
        moment = datetime(2027, 1, 5, 12, 0, 0, 250, timezone.utc)
        row = (1, 70_000, Decimal("-0.050"), date(2027, 1, 5), moment, uuid4(), "Zoë", 0.1)
        with psycopg.connect() as connection:
            connection.execute("INSERT INTO readings VALUES (%s,%s,%s,%s,%s,%s,%s,%s)", row)
            connection.commit()
            for binary in (False, True):
                found = connection.execute(
                    "SELECT * FROM readings WHERE id = ANY(%s)", [[1, -1]], binary=binary
                )
                self.assertEqual([row], found.fetchall())

    def test_pipelines_copy_and_rollback(self) -> None:
        with psycopg.connect() as connection, connection.cursor() as cursor:
            cursor.executemany("INSERT INTO readings (id) VALUES (%s)", [[n] for n in range(10, 20)])
            with cursor.copy("COPY readings (id, note) FROM STDIN") as copy:
                copy.write_row((20, "tab\there"))
            connection.commit()
            with self.assertRaises(psycopg.errors.UniqueViolation):
                cursor.execute("DELETE FROM readings WHERE id = 10")
                cursor.execute("INSERT INTO readings (id) VALUES (11)")
            connection.rollback()
            cursor.execute("SELECT count(*), max(note) FROM readings WHERE id BETWEEN 10 AND 20")
            self.assertEqual((11, "tab\there"), cursor.fetchone())

    def test_a_token_carries_each_write_to_another_site(self) -> None:
        user = User()
        with ConnectionPool() as near, ConnectionPool(f"port={os.environ['FAR_PORT']}") as far:
            for value in range(5):
                with connection_for(near, user) as connection:
                    connection.execute(
                        """INSERT INTO readings (id, value) VALUES (2, %s)
                           ON CONFLICT (id) DO UPDATE SET value = excluded.value""",
                        [value],
                    )
                with connection_for(far, user) as connection:
                    found = connection.execute("SELECT value FROM readings WHERE id = 2")
                    self.assertEqual([(value,)], found.fetchall())

    def test_a_connection_that_is_closed_or_breaks_leaves_its_token(self) -> None:
        closer, loser = User(), User()
        with ConnectionPool() as pool:
            with connection_for(pool, closer) as connection:
                connection.execute("INSERT INTO readings (id) VALUES (3)")
                connection.commit()
                written = connection.info.parameter_status("tidemark.token")
                connection.close()
                connection.close()
            self.assertEqual(written, str(closer.token))

            with self.assertRaises(psycopg.OperationalError):
                with connection_for(pool, loser) as connection:
                    connection.execute("INSERT INTO readings (id) VALUES (4)")
                    connection.commit()
                    with socket.socket(fileno=os.dup(connection.fileno())) as wire:
                        wire.shutdown(socket.SHUT_RDWR)
                    connection.execute("SELECT 1")
            self.assertGreater(loser.token, closer.token)
