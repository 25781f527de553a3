# A token for applications that know of none

## The problem

A connection reads its own writes, but applications have pools. Through a site in front of PostgreSQL, a test wrote on
one connection and read at once on another: 77 of 80 reads missed the write, and 80 of 80 on a quieter machine. The
reply to a write leaves home as soon as PostgreSQL has committed, and the log only after a seal, about 4 ms later. That
is within the promises, and would still break an application that had changed only its connection string.

## Options

| option | for | against |
|---|---|---|
| Tell users to carry tokens | Costs nothing | The default would be wrong. |
| Hold a write's reply until the site's log has it | No read ever waits | Writes would wait for a cache, which they never may. Not built. |
| One token for each role and node | Simple and certain | Every read waits after every write. |
| The same for each table | Reads of other tables do not wait | The site must know what a write changes. |

The last two were built. The load was 10,000 clients on one node, with about 900 inserts a second into one table and
3,700 reads of another, on a machine shared with other work. Runs with and without sharing alternated.

| read latency, median / p99 in ms | runs |
|---|---|
| One token for all tables | 4.6 / 16; 4.3 / 17; 3.6 / 17 |
| No sharing, beside those | 0.6 / 9.0; 0.3 / 2.6 |
| A token for each table | 3.2 / 453 (a new JVM, beside a build); 0.3 / 3.0; 0.5 / 7.4 |
| No sharing, beside those | 0.4 / 2.7; 0.4 / 3.9; 1.8 / 32 |

With either, none of 80 reads missed the write, and a read straight after it took 4 to 5 ms.

## What a write changes

The words of a statement give its target. Triggers, rules, cascading keys, views and partitions can carry a write
further, so home sends each login a bit set of the names that have any. A write to one of them, a call of a user's
function, and anything but plain `INSERT`, `UPDATE`, `DELETE` and `MERGE` count for every table. Asking PostgreSQL was
considered: its counters of a transaction's rows are gone, or mixed with earlier ones, by the time that it has committed.

Reads of a table that was written all the time through the same node still waited, until [imprints](imprints.md). So a connection that is handed any token
stops sharing: its application has shown that it knows whose writes matter to whom.

A shared token is forgotten after 3 s. The bound on staleness covers the write by then, and a token of a commit that
PostgreSQL has lost must not fail the whole role's reads for long.
