# Planned stops, Patroni and standbys

## The problem

A statement must get an answer or an error within 5 s, so any longer stop of PostgreSQL failed everything. `pg_upgrade` [refuses our slot](bug-pg-upgrade-refuses-the-slot.md), and the way round that stopped all of home, for 35 s in all where PostgreSQL was down for 2.

## Where statements wait

| option | |
|---|---|
| In the gateway's queue, as in PgBouncer | The cache, the tunnel and the pool each have a deadline, and all would have to learn of the exception. Home would hold every site's statements. |
| **In the session, before anything is sent** | Built. The session's clock stops, and afterwards its group is routed afresh, so a read tries the site first. Nothing is in flight when PostgreSQL stops, so there is no `08007`. |
| Serve reads on, since nothing can have committed | A refused connection proves nothing, so we did not. |

The command must reach home with some proof of its right. It opens a replication connection as home's role, with the notice as its name, and the leader finds that in `pg_stat_activity`. The name of an ordinary connection would not do, because applications often share home's role and choose their own names.
So the command needs only the URL that `check` takes, and can run on the database's machine. The leader repeats its word to each node ten times a second, so a pause ends within 3 s if that node dies.

## A resume that ended nothing

A leader that has been replaced goes on repeating its pause, so that the pause outlasts an election. But only the leader looks for notices. On three real home nodes we paused for 22 s, froze the leader for 2 s and resumed.
The command reported success, and every write still waited the whole 22 s. Without the freeze they went on at once.

Now a node that hears a notice overrules the one that it was obeying. Every message names the last few that were overruled, so a former leader learns of it from any cache, even if it was frozen at the time.
We did not order the notices by their times, which come from the operator's clock, nor by a counter, which starts again when home does. Either could have dropped a new pause in silence.
A leader that never heard the first pause still cannot overrule it, and it then runs until its time is up or `resume` is given again.

## Measured

Each is one run, with 200 reads and 40 writes a second at 80 ms. The application's pool gives up after 3 s, and its timeouts are not counted as errors.

| | errors | slowest | pool timeouts |
|---|---|---|---|
| Patroni's restart, before | 116, and the slot was dropped | 2.1 s | 0 |
| Patroni's switchover, before | 43 | 2.2 s | 0 |
| The restart with a permanent slot, once the gateway waited for a primary | 0 | 2.1 s | 0 |
| The switchover, likewise | 0 | 1.4 s | 0 |
| The restart, announced, with a permanent slot | 0 | 3.7 s | 13 |
| The switchover, likewise | 0 | 3.1 s | 0 |
| `pg_upgrade --link` from 17 to 18, down for 2.7 s | 0 | 4.5 s | 299 |
| The same at a load average of 100, down for 3.0 s | 581 reads refused while 2M rows were compared | 5.4 s | 489 |

With the permanent slot no read left the site, and no table was compared. A pause costs writers about 2 s of its own: a second for the word to spread, and half a second for the mirror to resume first. So it is not worth announcing a stop of under 3 s.

## What can be seen beforehand

Patroni's connection shows by its name, but its settings do not. So `check` gives a note, and fails only if it is given Patroni's address and finds the slot unknown there. It does not guess that address.

The watch keeps its connection to a standby, which hides that new logins are refused until the standby restarts. Each home node therefore logs in anew every 5 s, and reports a refusal. A `pg_hba.conf` that has been edited but not loaded stays unseen, since only a superuser may read its rules.
