"""Carries each visitor's token in a cookie. List `token_middleware` first in MIDDLEWARE."""

from collections.abc import Callable

from django.db import connection
from django.http import HttpRequest, HttpResponse

COOKIE = "tidemark_token"

# After 2 s every read reflects a write anyway, and a token that is forgotten can do no harm.
LIFETIME_SECONDS = 10

View = Callable[[HttpRequest], HttpResponse]


def token_middleware(get_response: View) -> View:
    def handle(request: HttpRequest) -> HttpResponse:
        given = request.get_signed_cookie(COOKIE, default="0", max_age=LIFETIME_SECONDS)
        with connection.cursor() as cursor:
            cursor.execute("SELECT tidemark.use_token(%s)", [given])
        response = get_response(request)
        driver = connection.connection
        if driver is not None and not driver.closed:
            seen = driver.info.parameter_status("tidemark.token")
            if seen != given:
                response.set_signed_cookie(
                    COOKIE, seen, max_age=LIFETIME_SECONDS, httponly=True, samesite="Lax"
                )
        return response

    return handle
