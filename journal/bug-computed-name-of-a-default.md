# A tenant that was changed under a computed name stayed the same in the site

**Found by** a tester of the clients.

**How it showed.** A session started with `ctx.tenant = 'a'`, from its role or a start-up option, and called a function that ran `set_config('ctx.' || k, v, false)`. PostgreSQL then had `b`, but the site
went on answering with the rows of `a`. Worse, PostgreSQL's answers to that session were kept under `a`, and given to that tenant's other sessions.

**Cause.** After such code, home read back the custom settings that the session had set, and those that any text spelled. It left out the ones that the session had started with, though the site answers from those too.
And the check that keeps an answer from being kept asked for unread code, which a computed name did not count as.

**Fix.** Whenever home reads back all settings, that includes every custom one of the login's profile. So it reads each one that a site can know. A computed name now counts as unread code in that check too.

**Cost.** A few more names in a query that was being run anyway.

**Test.** `CarriedStateTest.aSettingThatASessionStartedWithFollowsAComputedName`.
