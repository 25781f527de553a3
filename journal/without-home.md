# Sending clients elsewhere when no home node answers

## The problem

With every home node stopped, caches kept their connections and failed each statement. A pool saw open connections, so it never tried another host, although PostgreSQL was well.

## How to turn a client away

We shut the listening socket. An error at the start of a login would say more, but drivers differ in which errors send them to their next host, and all of them move on from a refused connection. So does a balancer that checks only TCP.
The cost is that a cache which cannot reach home says why only in its log and its `/readyz`. The 15 s count from the first look that finds home silent, so a cache that was itself paused does not throw its clients out as it wakes.

## The way back

A direct write has no token, and no cache hears of it except through the log. A user who has just written straight to PostgreSQL could miss that write on a new connection to the cache.
So for two minutes after the port has opened, a new session takes no proof from before its login, as if it had been handed the position of that moment. That is enough only if the direct connections have ended by then, which HAProxy's `shutdown-backup-sessions` does, and a driver's list of hosts does not.

The first test of this passed without the fix, because the login's own round trip gave the log time to arrive. It now stalls the log.

The token helpers call `tidemark.use_token`, which PostgreSQL lacks. They could skip the call there, but then a mistaken URL would lose tokens in silence. A stand-in function is the operator's consent, and the Java client goes by it too. Only that client has been tried with it.

## Measured

In one run through HAProxy at 80 ms, writes were back after 20 s and reads after 28 s, as a pool of 40 connected again. On the way back 27 statements failed, and none of 8,660 reads was stale.
