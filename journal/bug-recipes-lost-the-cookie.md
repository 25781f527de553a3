# The recipes lost the token on most ways out of a request

**Found by** a tester of clients. The closed connection and the forward were found as we wrote the tests.

**How it showed.** After a POST that ended in a redirect, Spring's next page at another site missed the write 20 times of 20. So it did after `sendError`, and in Rails after
`rescue_from`. Django lost the token if its connection had closed or broken after the write, and a connection that it opened again had none. On Tomcat 11, Spring's recipe gave an empty page after a forward.

**Cause.** Each recipe saved the token in one line after the happy path. Spring's held the body back so that a cookie could come last, but a redirect or an error commits the real response, and Tomcat 11
finishes it after a forward, underneath the wrapper. None had been tested on anything but a 200, and Spring's had never been compiled in CI.

**Fix.** The token is noted after each statement, from the driver's record of `ParameterStatus`, and not asked for at the end.

- Spring sets the cookie whenever the token rises, and holds nothing back. A redirect only sets its status and header, since a transactional method may send it before it commits.
- Rails has a Rack middleware outside the error pages, and hears of statements through Active Record's notifications. It hands the token to a connection at its first statement.
- Django hands it over whenever its connection opens, and notes it before that closes.

For Spring we first meant to keep the buffer and defer redirects and errors. The forward ruled that out, since no filter runs between its end and Tomcat's finishing the response.

**Cost.** In Spring, a write after the body has begun to leave no longer reaches the cookie. In return, streaming works. The Rails recipe reads one instance variable of the adapter, because `raw_connection`
would begin transactions that Active Record has put off. It was run on Rails 6.1 only.

**Tests.** `SpringRecipeTest`, on Tomcat, and `django_test.py` and `rails_test.rb` through `FrameworksTest`. Each failed before the fix.
