# The Django recipe took a connection for every request

**Found by** a tester of the clients. It is the twin of [a fault of the Rails recipe](bug-rails-held-a-connection.md).

**How it showed.** With Django's own pool of four, four streamed responses that made no query held every connection. Other pages then waited for the pool's timeout, and got 500.

**Cause.** To cover a streamed body, the recipe connected at the start of each request, and Django gives a connection back only when the response is closed.

**Fix.** The recipe hands the token to a connection that is open already, and to any that the request opens. That hook now lasts until `request_finished`, which covers streaming.

**Tests.** In `django_test.py`, `test_a_request_takes_no_connection_until_it_needs_one`, with which the script failed before the fix, and `test_a_connection_that_is_still_open_gets_the_token`. The tester's script passes on Django 6.0.
