# Faults under TLS, HTTP, COPY, LISTEN and power cuts

## The problem

[The checker](fault-checks.md) sends plain reads and writes. No check had caused faults under TLS, HTTP, `COPY`,
`LISTEN`, pinned sessions, `now()`, short-lived passwords or overload, and none had cut the power of home's machine.

## The method

Someone who had read only the manual wrote clients for all of those, in one Java process with pgjdbc. They ran on two
virtual machines of 8 cores, 80 ms apart with 1% loss. One had PostgreSQL 18 and one or three home nodes, and the other three caches
of two sites and the clients. Every node had TLS, and PostgreSQL asked for SCRAM, or for a token of 10 s that it checked by LDAP.

Each write adds three rows under its writer's next number, so a lost, torn or repeated write shows in a count. Writers
send them as a prepared statement, by `COPY`, over HTTP, from a function, from a pinned session, in a transaction with a
savepoint or a `NOTIFY`, or straight to PostgreSQL. A reader asks for a writer's highest number, which must reach what
its token, its connection, the shared token or the 2 s bound demands. That needs no labels, so it also judges reads that were passed
through. Others change their tenant under row-level security, listen, lose a grant, and try wrong and expired passwords.

Each machine killed, paused and stopped its own nodes at random. PostgreSQL was crashed, restarted, and had its backends
ended. An overload is 900 more connections for 10 s, which send reads that only PostgreSQL can answer, and slow writes. A
power cut drops the writes that were not synced. Unlike `tidemark check`, these clients allow nothing beyond 5 s for a wait on a lock.

## What it found

| Found | How often | Cause |
|---|---|---|
| Over HTTP, a right password got 401 | 19 times in two runs | A cache that had just started took itself for the built-in database until it had heard from home. |
| An HTTP request took up to 8.1 s | 10 times, around two power cuts and a start | The login and the statement each had an allowance of their own. |
| `now()` went back on one connection, by up to 106 ms | 14 of the first 68,000 such reads | A site's time is that of its last seal, which can be earlier than what PostgreSQL has just said. |
| A login got `57P03`, which the manual did not list | Whenever home or PostgreSQL was down | It is what PostgreSQL says too, so the manual now lists it. |
| `tidemark check` saw statements wait for 8.5 to 9 s | One run of four | A lone home node was paused and then killed, and the wait started again when it woke. |

None of these runs had a wrong row, a lost or repeated write, a missed notification, or another tenant's row.

## What was kept

Those clients need a deployment of their own, and most of what they judge the checker already does. So only the part
that it could not reach became `check --listen`. Its senders repeat a write whose error says that nothing was done. A
false error then shows as a notification that is heard twice, and needs no audit at the end. To see that it can fail, we
copied a row by hand and switched the trigger off for a second, and it reported both. It does not judge the time or the
errors of those clients.
