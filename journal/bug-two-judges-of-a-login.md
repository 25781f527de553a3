# A provisional session was ended after its write had run

Just after `ALTER ROLE ... RESET tidemark.login_staleness`, a new session inserted a row and then got `57P01`. [Such a session](provisional-logins.md) should end before it has passed anything through, or not at all. Fifteen other changes of the role behaved.

**Cause.** Home judges the login before it runs anything, and the site judges it too, by an exact login. Only the site compared Tidemark's own settings.

**Mending.** Giving both the same rule would not have been enough. They look at different moments, and the site's question can fail by itself. So the site's verdict now waits while home has something of the session's, and any reply from PostgreSQL confirms the session.
Home compares `tidemark.max_staleness` among the defaults, so a lower bound is still not missed.

`StaleLoginsTest` failed before, with a closed connection.
