# Generated sessions

## The problem

A site and the pool must make a few shared connections look like one PostgreSQL session for each client. Each
way in which that failed had been found by someone thinking of it. The generated queries could not help, since they
use one session and change nothing in it.

## The design

A program is about 50 steps of three sessions. It runs straight on PostgreSQL, and then through a site with a pool of two,
and every message that each session gets is compared. PostgreSQL is the only model, so the generator need not know what a
statement should do, or even whether it is valid. Its vocabulary is a text file of templates.

- **Sessions take turns.** A race would make PostgreSQL differ from itself. Lock conflicts stay in, through a short
  `lock_timeout`. What this cannot find is a fault that needs two statements under way at once.
- **Each program keeps to two to five topics.** With all of them at once, a `FETCH` would hardly ever meet its cursor.
- **No staleness is excused.** Two thirds of the programs use one role and no tokens, where each must see the others'
  writes at once. The rest mix roles, and read strongly.
- **The direct run decides which steps are left out,** such as one that would find both connections held. So any part of a
  program is a valid program, and shrinking needs no knowledge of it.
- **Each run has a start-up option of its own,** so it gets new pooled connections and can be replayed alone.

## What is not compared

| | why |
|---|---|
| The file, line and routine of an error | Some errors come from the site. |
| The place of a tuple, and the numbers of temporary tables | They differ between any two runs. |
| When a parameter is reported within a reply | Its value at each ReadyForQuery is compared. |
| The tables that a cursor's columns come from | Lost when a cursor moves from the site to PostgreSQL. |
| The case of a custom setting's name in the heading of `SHOW` | PostgreSQL keeps the first spelling, and a site does not. |
| `currval` and `lastval` after a full pool has taken the session's connection | They fail, and nothing can set them again without moving the sequence. |
| A schema change while another session is in a transaction | A site's reads neither take nor wait for locks on tables. |

## What it found

About one program in twenty differed at first, most of them on faults that were known. These were new:

- A write that a view made was not seen by the role's other sessions, and a lock that a trigger took outlived its session.
- A read that the site answered before a `Flush` did not begin the pipeline's transaction.
- A notification was delivered inside a transaction that existed only in the site.
- SQL's prepared statements and the protocol's did not share their names, in four ways. In one, `EXECUTE` lost its rows.
- A finished portal was lost when its transaction moved to PostgreSQL, and `SHOW` of an unknown setting failed too late.

## What went wrong with it

The first failures would not shrink, and showed PostgreSQL itself refusing a free lock. An earlier program had left
an advisory lock on a pooled connection for good, which was a real fault, blamed on the wrong program. Such connections are now
ended between runs.

A session whose transaction had failed often spent the rest of its program on `25P02`, so it now rolls back after two more
steps. It also does so before it returns to an old portal, because one such program ended PostgreSQL 18's own backend.

## Differences that were mended late

- **The zone of a prepared literal.** The site went by the settings that PostgreSQL had last reported, but it reports them only at
  the end of a pipeline. All eight orders of `SET`, Parse and Bind that were tried gave a wrong count. Behind a statement that may
  change a setting, the site now asks for the three that matter after a Parse, and puts the statement's own in force around a Bind's
  second Parse. Neither takes another round trip. Since a trigger or a view can set the zone, any
  statement now counts as one that may, until its transaction ends. SQL's `EXECUTE` is treated as a Bind, and six more settings bear on literals.
- **The pool's own `DISCARD PLANS`** had PostgreSQL read such a literal again. It now prepares the session's statements anew afterwards.
- **A NaN's sign.** Rows keep one form of NaN. Keeping its bits would still leave open which of two `max` or `DISTINCT` gives, so any
  result with a NaN in binary now comes from PostgreSQL, and may be kept.
- **`set_config` as the first query** of a repeatable read fixes its snapshot, so it now takes the transaction to PostgreSQL.

After these, 260 new programs ran on each of 15 and 18. Only seed 9096 differed, on both: a `Describe` of a cursor that had
moved to PostgreSQL lacks its columns' tables. The site has since learnt to put them back, and the comparison no longer excuses that for a `FETCH`.

## What it could not see

A reading of the routing found five faults that hundreds of clean programs had missed. Each was then shown against PostgreSQL, or by a test that failed first.

| Fault | Cause | Mended by |
|---|---|---|
| After `set_config('role', 'guest', true)` in PostgreSQL, the site went on reading with the login's rights. | The pool took a local change of `role` for no effect at all, since a role does not change how a statement parses. | Any local setting is now an effect of its own. |
| The same call in a convoy changed the role of the other sessions' reads. | The same. | The same. |
| A pipeline set the default isolation level and then began a transaction, which the site read as `READ COMMITTED`. | It used the settings from before the pipeline. | A bare `BEGIN` is followed only if nothing went before it. |
| A description ignored a search path that a column's default had set, and could be kept for others. | It went by the statement's words. | It goes by the pool's proof, as reads do. |
| The site confirmed a `COMMIT` by itself after a view had locked rows or sent a notification. | It went by the statement's words. | The pool says whether the end matters. This one was found by reading, and tested only afterwards. |

The generator was blind to all of this twice over. Its site was 2 ms away, and a site within 5 ms answers nothing inside a transaction that PostgreSQL has.
And its schema had an operator and a domain that set the tenant. Those can run in any statement, so the pool proved nothing of any, and no convoy, imprint or
read in a transaction was ever tried. The site is now 6 ms away, and only the programs that use those two objects have them.

With that, 600 new programs on each of 15 and 18 found three more, and one fault of the test, which had left a view behind.

- **PostgreSQL 18 did not commit a Query.** Since 18, an Execute with no Sync makes whatever follows part of a pipeline, a Query too. We put Executes of our own before some
  Queries, and the client was left in a transaction that it had not begun. A Sync afterwards made it worse: the backend failed its next statement with `XX000`. A Parse and a Sync commit it.
- **A setting was not reported** if the site had taken it before a `Flush`, and its transaction then went to PostgreSQL.
- **`currval()` was lost** if the session ran any other statement after its insert, since that ended its connection's reservation.

Of 650 more on each, one showed that a `DECLARE` which failed cost a moved cursor its columns' tables, which is mended. One other, seed 60011, lost `lastval()`. It does so only after
the programs before it, and so would not shrink. Probably their idle connections filled the pool, and the role had not yet been seen to call `lastval()`, so nothing was reserved for it.
That is the documented difference. Replacing another login's idle connection first would make it rarer, but was not built.

A later reading found [three more differences](bug-statement-lifetimes.md).
