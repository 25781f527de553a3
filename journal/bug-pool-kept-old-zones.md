# The pool kept a time zone's old rules for good

**Found by** the developer who made [sites follow an update](bug-zones-behind-the-server.md), and left this part.

**How it showed.** We replaced Dubai's file under a running PostgreSQL 18. After 56 s a query that the site runs had the new time. One that is passed through still had the old one after 100 s, and so had a kept answer.

**Cause.** A session of PostgreSQL reads a zone's file once, and a connection that is in use never leaves the pool.

**Fix.** When a home node's mirror shows other rules in the same run of the server, its pool replaces its connections, as after a change to their roles. In one run of the same steps, all three queries changed after 56 s. Zones that merely become known after a restart do not count.

**Cost.** The pool connects again after each such update.

**Still open.** Home still takes a minute or an hour to notice, and a connection with a session's own state cannot be replaced.

**Test.** `ZoneUpdatesTest`. The steps above need an installation with zone files of its own and a minute's wait, so they were run by hand.
