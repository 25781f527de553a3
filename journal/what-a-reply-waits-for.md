# What a reply from PostgreSQL waits for

## The problem

The manual listed a dozen cases in which a session could get a wrong row, a leak or an error that PostgreSQL would not
give. All had been found by reading, or by the fault check. This entry is about those of the pool. Nothing here was
timed: the costs are counted in round trips.

## Rows before their token

A token came only at the end of a transaction. So it did not cover the rows of an open one, nor of a pipeline that broke
off, and a client could carry it to another cache and go back in time.

| option | against it |
|---|---|
| Report a token that makes its receiver read strongly | Clients compare tokens as numbers. |
| Raise it only when `SHOW` asks | Drivers also take it from `ParameterStatus`. |
| Ask for the position on the session's connection | It cannot be done in the midst of a pipeline, nor in a failed transaction. |
| **Hold rows at home until a look has begun after them** | Chosen (`Replies`). |

A lone read waits for such a look anyway, and the two share it. What it costs is one look for each read in an open
transaction whose site had not asked for one, as a near site does not. A long result waits once, since its parts' looks overlap.

The first version ended the session if no position could be read. That would have failed every read once home's own password had
expired, just when all reads are passed through. Such rows now take the token of their transaction's end if that is at hand, and else go without.

## An old primary

Home asked the standbys every 20 ms whether they had been promoted. A read's rows now also wait until each standby has
said no *after* they arrived, beside the look. A write does not wait: with a synchronous standby it cannot commit on the old primary, and without one it
is lost anyway. (A lost write should not be confirmed, so writes [now wait too](bug-write-on-a-replaced-primary.md).) What remains is a new primary that home cannot ask. From the old one that looks exactly like a standby that has
died, and refusing all reads then would turn every loss of a standby into an outage.

## `08007` for a plain read

The site had to prove alone that a statement had not written, and could not with no catalog or with a table in doubt.

| option | against it |
|---|---|
| Send the read as read-only | The client can see that setting. One that does write fails, perhaps after its pipeline's first rows, and has to be sent again. |
| Home says "harmless" as it starts | Home can die before that arrives. |
| **The site presumes, and home objects before it runs** | Chosen (`Presumptions`). |

Home judges by a look that began after the statement arrived, so one that has waited in the queue pays nothing. A query
that does write, through a view, waits a round trip for the site to hear the objection, once for each text and event loop.

## Errors after 8.6 s

The guess in [the fault checks](fault-checks.md) was reads that had waited once already. By reading, a statement could wait
in the pool until 4.5 s, and if home died just then the site gave it the usual 4 s of silence. The pool's wait now ends at 3.5 s, and from 4.5 s on 1.2 s of
silence is enough. That holds only for a moment, so that a long report still outlasts a short silence.

## Code that came and went

A trigger or a view that is made, used and dropped between two looks is in no snapshot, and the drop is apt to come at just
that moment, since it waits for its user's lock. What it set stayed on the connection for the next session. The same went for a
function, if the name of its custom setting was written nowhere else.

| option | against it |
|---|---|
| Distrust every transaction during which the relations' tripwire trips | Each temporary table and `ANALYZE` would cost the pool its connections. |
| Look before the commit, while the locks are held | A second wait for each write, and a simple query cannot be stopped there. |
| The counters of `pg_stat_sys_tables` | Seconds late. |
| **Count the dead entries in the catalog's indexes** | Chosen (`Traces`). |

`pg_stat_get_xact_tuples_returned` counts the entries that a scan steps on, visible or not, and needs no privilege. They last until
the row is dead to all, which our own slot delays, and `pg_replication_slots` shows whether it has. It is asked only when the tripwire has
tripped, in the round trip of the hash. A transaction that overlaps a blind spot counts as unread code. So does one that overlaps
any change to a view, trigger, policy or function, as a row replaced twice within its page leaves no entry. That costs a new
connection for each transaction under way. The first version counted the defaults of temporary tables too; the scans now stop at the newest lasting table.

## `RESET` after `ALTER ROLE ... SET`

`RESET` returns to what the connection started with, and nothing changes that afterwards. So a session now gets only a connection that
started with its own defaults. If a new one has not, the pool dials again with them as start-up parameters.

## Left as they are

- **`lastval()` after a hand-over.** See [judging by the catalog](judging-by-the-catalog.md). Only a connection for each session would mend it.
- **A description that is 2 s old.** It is as stale as any read. A fresh one costs the round trip that keeping it saves.
- **A function that takes a table's key and then updates it.** Only an event trigger could run in between, which needs a superuser.
  Unpublishing whatever table a function's source alters would copy that table again after each call.
- **The locks of a home without power, with a reply unacknowledged.** `tcp_user_timeout` would also end the connection of any client that
  is slow to take a long result. Another home node could end such backends, but nothing marks them as ours that clients would not see.
- **The case of a custom setting in the heading of `SHOW`.** It could be mended, by lending connections by spelling as well as by name.
