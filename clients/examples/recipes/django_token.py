"""Carries each visitor's token in a cookie. List `token_middleware` first in MIDDLEWARE."""

from collections.abc import Callable
from contextlib import suppress

from django.core.signals import request_finished
from django.db import DEFAULT_DB_ALIAS, Error, connections
from django.dispatch import receiver
from django.http import HttpRequest, HttpResponse

# Each token has a cookie of its own, so that a slower response cannot replace a newer one.
PREFIX = "tidemark_token"

# After 2 s every read reflects a write anyway, and a token that is forgotten can do no harm.
LIFETIME_SECONDS = 10

# A response's headers have a limit, and the other cookies soon expire.
MAX_DELETED = 16

# A position on a server that no cache knows, which asks for all that has been saved until now.
FRESH = "0/0@0.000000"

View = Callable[[HttpRequest], HttpResponse]


def token_middleware(get_response: View) -> View:
    def handle(request: HttpRequest) -> HttpResponse:
        signed = {
            name: request.get_signed_cookie(name, default="", max_age=LIFETIME_SECONDS)
            for name in request.COOKIES
            if name.startswith(PREFIX)
        }
        given = {name: int(value) for name, value in signed.items() if value.isdigit()}
        first = max(given.values(), default=0)
        # A request that may write what it reads must not read what has been replaced.
        with Carrier(first, fresh=request.method != "GET") as carrier:
            response = get_response(request)
        if carrier.token > first:
            response.set_signed_cookie(
                f"{PREFIX}_{carrier.token}",
                str(carrier.token),
                max_age=LIFETIME_SECONDS,
                httponly=True,
                samesite="Lax",
            )
            for name in list(given)[:MAX_DELETED]:
                response.delete_cookie(name, samesite="Lax")
        return response

    return handle


@receiver(request_finished)
def forget_carrier(**signal: object) -> None:
    vars(connections[DEFAULT_DB_ALIAS]).pop("connect", None)


class Carrier:
    """Keeps a token on the thread's connection, however often that is closed and opened."""

    def __init__(self, token: int, fresh: bool = False) -> None:
        self.token = token
        self.fresh = fresh
        self.database = connections[DEFAULT_DB_ALIAS]

    def __enter__(self) -> "Carrier":
        try:
            # It opens none itself, since the request may need none and a pool has few.
            if self.database.connection is not None:
                self.hand_over()
        except Error:
            # It may have been lost while it was idle. If the view needs one, it opens another.
            self.database.close()
        self.database.connect, self.database.close = self.connect, self.close
        return self

    def __exit__(self, *problem: object) -> None:
        # A streamed body may connect after the view has returned, so `connect` stays until the end.
        del self.database.close
        self.note_token()

    def connect(self) -> None:
        type(self.database).connect(self.database)
        try:
            self.hand_over()
        except Error:
            # A view that tries again must not find it open, with no token.
            self.database.close()
            raise

    def close(self) -> None:
        self.note_token()
        type(self.database).close(self.database)

    def hand_over(self) -> None:
        with self.database.cursor() as cursor:
            cursor.execute("SELECT tidemark.use_token(%s)", [str(self.token)])
            if self.fresh:
                cursor.execute("SELECT set_config('tidemark.token', %s, false)", [FRESH])

    def note_token(self) -> None:
        driver = self.database.connection
        # A connection that has broken still knows its token, and one that was closed does not.
        with suppress(self.database.Database.Error):
            if driver is not None:
                self.token = max(self.token, int(driver.info.parameter_status("tidemark.token") or 0))
