# The recipes lost the token on most ways out of a request

**Found by** a tester of clients. The closed connection and the forward were found as we wrote the tests.

**How it showed.** After a POST that ended in a redirect, Spring's next page at another site missed the write 20 times of 20. So it did after `sendError`, and in Rails after
`rescue_from`. Django lost the token if its connection had closed or broken after the write, and a connection that it opened again had none. On Tomcat 11, Spring's recipe gave an empty page after a forward.

**Cause.** Each recipe saved the token in one line after the happy path. Spring's held the body back so that a cookie could come last, but a redirect or an error commits the real response, and Tomcat 11
finishes it after a forward, underneath the wrapper. None had been tested on anything but a 200, and Spring's had never been compiled in CI.

**Fix.** The token is noted after each statement, from the driver's record of `ParameterStatus`, and not asked for at the end.

- Spring holds back the body, a redirect and an error until the request's end, since a transactional method may answer before it commits. A forwarded or asynchronous response cannot be held, so the cookie is also set whenever the token rises.
- Rails has a Rack middleware outside the error pages, and hears of statements through Active Record's notifications.
- Django hands the token over again whenever its connection opens, and notes it before that closes.

**Our first fix made six new bugs,** which a second tester found in a quarter of an hour.

- We handed the token over lazily, at a request's first statement. A streamed body runs after the view has returned, and read without it, 8 times of 8, in Django and Rails. Both hand it over at the start again.
- Rails kept it in a thread variable, which `ActionController::Live` does not copy to its own thread, and missed writes through `raw_connection`. It now uses `Thread#[]`, and looks once more at the end.
- For Spring we dropped the buffer altogether, because of the forward. A method that wrote its own body inside its transaction then lost the cookie, and a redirect no longer ended the response. The buffer is back, for plain requests only.

The lesson is that the old recipes' eagerness and buffer each covered cases that nobody had written down, and we removed them to mend others.

**Cost.** The Rails recipe reads one instance variable of the adapter, because `raw_connection` would begin transactions that Active Record has put off. It was run on Rails 6.1 only.

**Tests.** `SpringRecipeTest`, on Tomcat, and `django_test.py` and `rails_test.rb` through `FrameworksTest`. Each failed before the fix.
