# With the shipped nginx rules, one POST ran 11 times

**Found by** a tester of clients. It came with [the second hop](bug-long-head-stopped-nginx.md), and no release had it.

**How it showed.** `POST /orders` answered with `X-Accel-Redirect: /orders`. nginx should follow that with a `GET`. It sent the `POST` again, with its body, until its limit on redirects.

**Cause.** The inner hop saw the header first and obeyed it. It takes its method from a header, which a redirect does not change.

**Fix.** The inner hop hands the `X-Accel-` headers on, so that the first server obeys them, as it did before there was a hop. Its maps of methods are volatile, since nginx otherwise keeps a variable's first value through the redirect.

That was not enough, and our test hung for a minute. When the body arrives after its head, nginx streams it and keeps no copy, but the redirected request still announces its length. The rules of 0.3.0 hang in the same way. A redirected request now goes through a location that sends no body. A tester of that got 418 after two redirects in a row, which `recursive_error_pages` mends.

**Cost.** None that we know of.

**Test.** `ForwardingTest.aBalancerRoutesByTheGivenRulesAndSendsNothingTwice` failed before either step.
