"""Needs a table item(id, name), one site in libpq's variables, and another's port in FAR_PORT."""

import os
import socket
import unittest
from contextlib import closing
from http.cookies import SimpleCookie

import django
from django.conf import settings
from django.db import connection
from django.http import HttpRequest, HttpResponse, StreamingHttpResponse
from django.test import Client
from django.urls import path


def read(request: HttpRequest) -> HttpResponse:
    with connection.cursor() as cursor:
        cursor.execute("SELECT name FROM item WHERE id = 1")
        return HttpResponse(cursor.fetchone()[0])


def stream(request: HttpRequest) -> StreamingHttpResponse:
    return StreamingHttpResponse(read(request).content for _ in range(1))


def write(request: HttpRequest, ending: str) -> HttpResponse:
    with connection.cursor() as cursor:
        cursor.execute("UPDATE item SET name = %s WHERE id = 1", [request.POST["name"]])
    if ending == "failure":
        raise RuntimeError("as the test wants")
    if ending == "close":
        connection.close()
    if ending == "reconnect":
        serve_at("FAR_PORT")
        return read(request)
    if ending == "break":
        with socket.socket(fileno=os.dup(connection.connection.fileno())) as wire:
            wire.shutdown(socket.SHUT_RDWR)
        return read(request)
    return HttpResponse()


def serve_at(variable: str) -> None:
    connection.close()
    connection.settings_dict["PORT"] = os.environ[variable]


class RecipeTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cookies: dict[str, str] = {}

    def send(self, variable: str, url: str, name: str = "") -> HttpResponse:
        serve_at(variable)
        client = Client(raise_request_exception=False)
        client.cookies = SimpleCookie(self.cookies)
        return client.post(url, {"name": name}) if name else client.get(url)

    def receive(self, response: HttpResponse) -> str:
        for name, cookie in response.cookies.items():
            self.cookies[name] = cookie.value
            if cookie["max-age"] == 0:
                del self.cookies[name]
        return response.content.decode()

    def read_far_away(self) -> str:
        return self.receive(self.send("FAR_PORT", "/read"))

    def test_every_way_out_of_a_request_saves_the_token(self) -> None:
        for ending in ("plain", "failure", "close", "break"):
            for name in (f"{ending} {n}" for n in range(3)):
                with self.subTest(name):
                    self.read_far_away()
                    self.receive(self.send("PGPORT", f"/write/{ending}", name))
                    self.assertEqual(name, self.read_far_away())

    def test_a_new_connection_gets_the_token_of_the_last(self) -> None:
        for name in (f"reconnect {n}" for n in range(3)):
            self.read_far_away()
            self.assertEqual(name, self.receive(self.send("PGPORT", "/write/reconnect", name)))

    def test_a_slower_request_takes_no_token_away(self) -> None:
        for name in (f"late {n}" for n in range(5)):
            self.cookies.clear()
            late = self.send("FAR_PORT", "/read")
            self.receive(self.send("PGPORT", "/write/plain", name))
            self.receive(late)
            self.assertEqual(name, self.read_far_away())

    def test_a_streamed_body_is_read_with_the_token(self) -> None:
        for name in (f"stream {n}" for n in range(3)):
            self.read_far_away()
            self.receive(self.send("PGPORT", "/write/plain", name))
            self.assertEqual(name, self.send("FAR_PORT", "/stream").getvalue().decode())

    def test_a_request_takes_no_connection_until_it_needs_one(self) -> None:
        response = self.send("FAR_PORT", "/stream")
        self.assertIsNone(connection.connection)
        response.getvalue()

    def test_a_connection_that_is_still_open_gets_the_token(self) -> None:
        for name in (f"open {n}" for n in range(3)):
            self.read_far_away()
            self.receive(self.send("PGPORT", "/write/plain", name))
            serve_at("FAR_PORT")
            connection.ensure_connection()
            client = Client()
            client.cookies = SimpleCookie(self.cookies)
            self.assertEqual(name, client.get("/read").content.decode())

    def test_a_post_sees_another_visitors_write(self) -> None:
        # A login would take so long that the log brought the write anyway.
        serve_at("FAR_PORT")
        with closing(connection.Database.connect(port=os.environ["PGPORT"])) as other, other.cursor() as cursor:
            for name in (f"other {n}" for n in range(3)):
                Client().get("/read")
                cursor.execute("UPDATE item SET name = %s WHERE id = 1", [name])
                other.commit()
                self.assertEqual(name, Client().post("/read").content.decode())

    def test_old_cookies_go(self) -> None:
        for name in (f"many {n}" for n in range(5)):
            self.receive(self.send("PGPORT", "/write/plain", name))
        self.assertEqual(1, len(self.cookies))

    def test_a_forged_cookie_is_ignored(self) -> None:
        self.cookies["tidemark_token"] = "999999999999999999"
        self.assertEqual(200, self.send("FAR_PORT", "/read").status_code)


urlpatterns = [path("read", read), path("stream", stream), path("write/<str:ending>", write)]
settings.configure(
    ALLOWED_HOSTS=["*"],
    DATABASES={
        "default": {"ENGINE": "django.db.backends.postgresql", "NAME": os.environ["PGDATABASE"]}
    },
    MIDDLEWARE=["django_token.token_middleware"],
    ROOT_URLCONF=__name__,
    SECRET_KEY="test",
)
django.setup()
assert unittest.main(exit=False).result.wasSuccessful()
print("passed")
