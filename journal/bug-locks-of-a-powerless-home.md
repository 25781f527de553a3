# A home node that lost power held its locks for 15 minutes

## How it showed

It was known from the work on [one deadline](one-deadline.md#the-locks-of-a-home-that-has-lost-power). If a home machine died while a reply of
PostgreSQL's was on its way, that transaction kept its locks until TCP gave up.

## The cause, and why the first fix failed

PostgreSQL sends no keepalive while a reply is unacknowledged. `tcp_user_timeout` covers that, but Linux applies it to a shut window too. So the
first fix had a paused connection read 128 KB every 3 s. It was taken back when a client that had merely stopped reading lost its connection in a test.

I reproduced that with bare sockets. A sender wrote without end under a timeout of 1.5 s, and a receiver read once a second, for 30 s, so
that a single read which did not count was fatal. Each row is 30 connections on loopback.

| `SO_RCVBUF`, which Linux doubles | each read | ended by the timeout |
|---|---|---|
| 256 KB | 128 KB, as in the first fix | 30 |
| 256 KB | 256 KB | 29 |
| 256 KB | 1 MB | 0 |
| 64 KB | 128 KB or 256 KB | 0 |
| 16 KB | 64 KB or 128 KB | 0 |

A read of part of the buffer does not always count, and one of the whole buffer did every time. With a timeout of 3 s, none of 12 ended for any
size, which is why the first fix nearly always passed.

## The fix

The timeout is back, at 10 s. The socket's buffer is 64 KB, and a paused connection reads twice what its socket holds every 3 s. [A later fix](bug-slow-reader-loses-its-result.md) made that much less.

Having the surviving home nodes end the dead one's backends would do nothing for a lone home node. They would also need each role's password, or the
right to signal backends.

## What it costs

A client that stops reading in the middle of a large result has home hold more each second. Once their budget is spent,
home stops reading and PostgreSQL ends the connection. The smaller buffer limits one connection to about 100 KB
for each round trip between home and PostgreSQL.

## Tests

`SessionDetailsTest.postgresDoesNotTakeAClientThatStopsReadingForASilentHome`, which failed with the first fix.
