"""Needs a table item(id, name), one site in libpq's variables, and another's port in FAR_PORT."""

import os

import django
from django.conf import settings
from django.db import connection
from django.http import HttpRequest, HttpResponse
from django.test import Client
from django.urls import path


def item(request: HttpRequest) -> HttpResponse:
    with connection.cursor() as cursor:
        if request.method == "POST":
            cursor.execute("UPDATE item SET name = %s WHERE id = 1", [request.POST["name"]])
            return HttpResponse()
        cursor.execute("SELECT name FROM item WHERE id = 1")
        return HttpResponse(cursor.fetchone()[0])


def serve_at(port: str) -> None:
    connection.close()
    connection.settings_dict["PORT"] = port


urlpatterns = [path("", item)]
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
visitor = Client()
for name in (f"django {n}" for n in range(5)):
    serve_at(os.environ["PGPORT"])
    visitor.post("/", {"name": name})
    serve_at(os.environ["FAR_PORT"])
    assert visitor.get("/").content.decode() == name
visitor.cookies["tidemark_token"] = "999999999999999999"
assert visitor.get("/").status_code == 200
print("passed")
