# A pipeline took a round trip for each query that home objected to

**Found by** a tester of the fix that has home confirm that a query only reads, with which it came.

**How it showed.** A pipeline of 100 queries took 10 s at 80 ms, where it had taken 0.3 s. It took a query that looks like a read and is not, such as one of a view that calls `nextval`, on its first run. While home's role could not connect, any passed-through read did it every time.

**Cause.** The site sent its presumption with every run, and `Exchange` stopped at each objection until the site said that it had heard.

**Fix.** A site that hears an objection takes back all its presumptions, and home drops those that were sent before that answer. Objecting once to each text was the other plan, but a pipeline of a hundred different texts would have been as slow as before.

**Cost.** Such a pipeline takes two round trips. If it is lost after the objection, its harmless queries get `08007` too.

**Test.** `OutcomesTest.aPipelineMeetsOneObjectionAtMost` cuts the site off in the middle of the pipeline, so that it needs no clock.
