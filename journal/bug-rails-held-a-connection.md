# The Rails recipe held a connection that its action needed

**Found by** a tester of the clients. Writing its test, I found the second half.

**How it showed.** Five `ActionController::Live` requests at once, on Rails's pool of five, stalled for 5 s, and one got a 500. Apart
from that, a request that gave its connection back and borrowed it again read a stale row, if another visitor had used it meanwhile.

**Cause.** The first was our own regression. To cover streamed bodies, the recipe took a connection at the start of each request and
handed it the token. A live action runs in another thread, and needs a second connection while the first waits for it. For the
second, the recipe remembered which connections it had given the token, and did not know that a loan had ended.

**Fix.** The recipe takes no connection. It hands the token over at every checkout, and to a connection that the thread already
has, and notes the token at every checkin. The request's carrier lasts until its body is closed, which covers streaming. Releasing
the connection for live actions alone would have left every action that waits for other threads.

**Cost.** Two statements for each loan, which the site answers. It was run on Rails 6.1 only.

**Test.** `rails_test.rb`, through `FrameworksTest`. Its `/again` failed before. Its crowd of live actions comes later in the script, so
only the finder's script was seen to fail for that.

**That fix made a wrong answer,** which a tester of the fixes found. An action that called the application itself got a second carrier, whose end
took the visitor's away: 10 stale reads of 10. An inner request now joins a carrier that is still at work. The test is the ending `nested`; only the
finder's script was seen to fail.
