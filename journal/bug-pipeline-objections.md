# A pipeline takes a round trip for each query that home objects to (open)

**Found by** a tester of the fix that has home confirm that a query only reads, with which it came.

**How it shows.** A pipeline of 100 queries took 10 s at 80 ms, where it had taken 0.3 s. It takes a query that looks like a read and is not, such as one of a view that calls `nextval`, on its first run. While home's role cannot connect, any passed-through read does it every time.

**Cause.** The site sends its presumption with every run, and `Exchange` stops at each objection until the site says that it has heard, although it has heard of that text already.

**What to try.** Object to a text once, until the site has caught up. No fix has been tried, and there is no test, since tests assert no speeds.
