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

**Test.** `LoginStateTest.aLoginHasTheDefaultsThatItsSiteHasJustConfirmed`.

## Changes that were made elsewhere

That left a change which was made directly, at another site or inside a function. It took up to a second to reach new sessions, even those that brought its token, and up to 9 s at a cache that was cut off.

**Fix.** A new SQL connection now waits for a look at the roles that began after it came. If its role is unchanged it is admitted, and otherwise its login is tried again. A look is three queries on a connection that home has anyway, and all
logins share it. Home no longer shares an earlier try when the look has failed.

A session over HTTP lasts for one query, so its defaults need only be as fresh as its rows. It waits for a look if the last news is older than its bound on staleness. With a token, it waits unless the site's log has reached the token, and the
news is later than the last change of the catalog in that log.

| Other way | Against it |
|---|---|
| Wait only if the login brings a token | Every helper and recipe hands the token in after the login, when the session has its defaults. A script that alters a role and then starts the application has no token at all. |
| Admit at once, and end the session if the news shows a change | It reads another tenant's rows meanwhile, and sessions that began just before the change are ended for nothing. |
| Try each login on PostgreSQL | It costs a backend, and fails on a full server. |
| Over HTTP, wait for any token that is later than the news | Each response raises the token, so no busy client would stay in the site. |
| Over HTTP, go by the version of the site's catalog | I built that first, and the test failed: a default is not in that catalog, so the version stays. The log does mark such a seal, for the sake of kept answers. |

**Cost.** Each SQL login takes a round trip, which an application that connects for each request pays each time. To log in and read a table took 117 ms in place of 10 at a site 80 ms away (medians of 30, against the snapshot c7923c7b, on a busy machine).
No login succeeds while home or PostgreSQL is out of reach, where a known one used to for 9 s.

**Tests.** In `LoginStateTest`: `aLoginHasTheDefaultsThatItsTokenCovers`, `aLoginHasTheDefaultsThatWereJustSetElsewhere` and `aQueryOverHttpHasTheDefaultsThatItAsksFor`. In `GatewayTest`: `aKnownLoginNeedsOnlyNewsFromAfterItCame`
and `aNewSessionIsRefusedInTimeIfHomeIsSilent`.
