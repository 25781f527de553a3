# Logins without a round trip

## The problem

Django and PHP connect for each request by default. Since [a session had old defaults](bug-defaults-of-a-moment-ago.md), each login waits for a look at the roles, so every such request paid a trip. No exact login can avoid it, as `ALTER ROLE` may be run anywhere.

## What was built

With `tidemark.login_staleness`, a known login is let in on news of that age, and an exact login goes on beside it. Until that one is over, the session is *provisional*. If it finds other defaults, or fails, the session ends with `57P01`.
A token that may cover a change of the catalog since the news waits for it too. Login triggers and passwords that a service checks keep their trip.

| How to keep a write from the old schema | |
|---|---|
| Hold it in the site until the login is confirmed | A request that writes would gain nothing. |
| Send the mark of the news, for home to check | Each gateway numbers its looks by itself, and every reload would end sessions for nothing. |
| Send a hash of the whole profile | A profile also has names from the catalog's code, so two tries can differ with no change of the role. |
| **Home looks, and compares the defaults that the stream's opening has anyway** | Built. It tries the login only if the role has changed since that gateway's last try. |

The others were reasoned about, not built. At 150 ms, a login with one read takes 6 ms.

`status` gives the advice when, over about a minute, more logins than statements have waited for home. They must be spread over five seconds or more, so that a pool's start does not count.

## Exact logins under load

Two things made these take more than a trip. Home rested between looks for four times as long as the last one had taken, and on a busy server most of that time is waiting for a core. It now goes by the least that a look has lately taken.
And beyond 256 unanswered questions a site fell back on tries. Logins that come within 2 ms now share one question.

With PostgreSQL on two cores that twelve clients kept busy, and 30 logins a second at 250 ms, the mean was 293, 290 and 281 ms before, and 268, 275 and 267 ms after, in alternating runs.
That is the gain of the shorter rest, since so few logins seldom share a question. The sharing has a test, but was not timed. A reported 410 ms was not reproduced.

## Checks

`StaleLoginsTest` fails without home's check, with a row in the old schema, and without the wait for a token. Half of the simulator's clients log in this way.
