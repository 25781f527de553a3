# A new session had its role's defaults of a moment ago

**Found by** a tester of clients.

**How it showed.** `ALTER DATABASE ... SET search_path` was confirmed through a cache. A session that logged in there within 0.8 s had the old path for its whole life, and wrote to the old schema.

**Cause.** A cache admits a known login by itself until home's news says that the role has changed, and a session keeps the defaults that it started with.

**Fix.** A transaction whose text has `ALTER ROLE`, `ALTER USER` or `ALTER DATABASE` is marked in the notice that a cache gives its site before it replies. Each login there is then tried again, unless later news has confirmed it.
Neither a site nor home lets it share a try that had begun too early.

| Other way | Against it |
|---|---|
| Do so after any write that counts for every table | One trigger that computes its SQL would cost every login and HTTP query a round trip. |
| Do so for any login that brings a token | The same, for applications that connect for each request. |
| End the sessions that began just before the news | That includes the one that ran the `ALTER`, in the middle of its script. |

**Cost.** For under a second after such a statement, logins at that site take a round trip.

**Still open.** A change that was made elsewhere, or inside a function, takes up to a second to reach new sessions, even those that bring its token. The log would have to carry such changes.

**Tests.** `LoginStateTest.itHasTheDefaultsThatItsSiteHasJustConfirmed`. `itHasTheDefaultsThatItsTokenCovers` is expected to fail.
