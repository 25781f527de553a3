# The trips of requests that only read

## How they were counted

Keycloak 26.4 with its user cache off, Directus, Wagtail and MLflow ran unmodified at a site 150 ms from PostgreSQL 18. Wagtail connected for each request, as Django does by default.
A script called 158 kinds of request with random values, three times to warm the site and then ten times, each half a second after one write. A request had a trip if the cache's counters of passed statements, slow logins
or reads at home moved, and it took a round trip or more. The databases had some hundreds of rows in their main tables, and each kind of request counted equally, which no real traffic does.

| Requests with a trip | Of | With `login_staleness` | And a standby |
|---|---|---|---|
| Keycloak | 380 | 0 | 0 |
| Directus | 720 | 60 | 0 |
| Wagtail | 320 | 20 | 0 |
| MLflow, for which nothing was changed | 160 | 0 | 0 |

Without `login_staleness`, all 32 of one pass over Wagtail had one.

## By cause

| Cause | Requests | |
|---|---|---|
| Comments on tables, from `pg_description` | 40 | Left to the standby. No tripwire watches comments, so each seal would have to hash them all, and count those that came and went. |
| Text searches for new words | 20 | Left to the standby |
| `sum(real)` with new values | 20 | Left to the standby. Its rounding depends on the order of PostgreSQL's rows. |
| A result longer than the fetch size | 1 of Keycloak's 228 in an earlier run | Now in the site |

## Rows that are fetched in parts

With a fetch size, JDBC leaves a portal suspended, and may run anything before it fetches again. As with [cursors](real-applications.md#cursors), the site holds the rows. At a hand-over it binds the rest to a portal
of the same name, as `VALUES`. A savepoint or a `SET` after the portal forces the hand-over, since PostgreSQL would otherwise get the two in the wrong order.

In 500 random transactions, the replies equalled PostgreSQL's up to the site's first error of its own. They missed [three faults](bug-portals-that-were-handed-over.md).
