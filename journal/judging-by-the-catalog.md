# Judging a transaction by the catalog

## The problem

The pool asked PostgreSQL what a session had, but the statement's words decided whether to ask. A trigger,
a view or a `STABLE` function that called `set_config` was missed. The site then kept the session's next
answer under its old tenant, and served it to that tenant's other sessions. The same guess lost advisory
locks and computed settings, and passed PL/pgSQL plans, `dblink` connections and the seed of `random()` from
one client to the next.

## Why not ask every time

Reading `pg_settings` and `pg_locks` costs PostgreSQL several times what a small write does. It would also
not be enough. **PostgreSQL cannot list custom settings**, which are the ones that name tenants, nor show a
seed, an extension's state or a cached plan. So somebody has to know which names to ask for, and when asking
is useless. That takes the code that a statement sets off.

`CatalogGraph` has, for each use of a name, what it runs: a view's query, policies, defaults, checks, index
expressions, triggers, rules, cascades, partitions, and routines' sources. Names have no schema and routines
no signature, so it errs wide and needs no search path. Operators, casts and domains count for every
statement. Stored trees are read as PostgreSQL keeps them, because `pg_get_viewdef` and `pg_get_expr` lock
their tables and would make every write wait for a migration.

| a transaction may | then |
|---|---|
| only change rows | nothing is read back, and nothing is reset |
| set a custom setting by a literal or a parameter | that name is read back |
| set one of PostgreSQL's own, take a lock, make a temporary table | `pg_settings`, or the locks and the rest, are read back |
| call `setseed` or `dblink_connect`, or set a computed name | the session is pinned for good, and its connection dies with it |
| run code that cannot be read | everything is read back, with every dotted name in the catalog or the statement, and no other session ever gets the connection |

The last row is a compromise. Pinning there too would be exact, but one audit trigger with `EXECUTE` would
then limit an application to as many clients as the pool has connections. Instead the connection waits for
its session, for an hour, and is the last to be closed when room is needed. Only then can something be lost:
a setting whose name is written nowhere, or state in an extension. It is never passed to another client.

## Where, and how fresh

| option | against it |
|---|---|
| The site judges by its copy of the catalog | It trails by up to 2 s, so a new trigger is missed. |
| Home looks at the catalog before each write | A second wait, and the trigger can still come between the look and the write. |
| Home waits for the next seal's fingerprint | A write's reply would wait for the mirror. |
| **Home looks after the commit** | Chosen. The reply already waited for the WAL position, and one query now gives both. |

All transactions that end during one look share the next, so its cost falls as the load rises. If the
catalog has moved since before the transaction, it is judged by both graphs and read back in full. If no look
comes within a second, or it is of another server, the transaction counts as unread code.

My first check of the catalog named every relation as a `regclass` constant in a prepared statement, and
watched its literal `'now'` change when PostgreSQL parsed it again. It worked, but needed a sum over
`pg_class` to see new relations. The seal's tripwire does both in constant time, and replaced it. Routines are
still hashed on each look, since no lock orders a change to one against its use.

Something may be made, run and dropped between two looks, by another connection. I thought that the drop had only the
moment between the transaction's end and its look, but no lock holds a function, so it can go while its caller is still open. A test
left `work_mem` to the next session that way. The look now has the tripwire of functions too, and a trip counts as a new catalog.
The wire of views and triggers trips too often to be treated alike, so [their traces are counted](what-a-reply-waits-for.md#code-that-came-and-went).

## What a connection keeps

- **A custom setting never goes away**, and reads as `''` where a new session has null. So a connection is
  lent only to sessions that know all of its names, and to the one that knows most first. A temporary schema
  makes it private, as `temp_buffers` is then fixed.
- **Plans** are discarded for the next session only if an `IMMUTABLE` routine reads state, or a setting that
  bears on parsing changed. No answer that ran a routine is kept from such a connection. That at first stopped
  all keeping for a lone session, so a read that ran a routine now discards them too.
- **Defaults.** A session carries what its role and database gave it at login, and the pool sets the
  difference on a connection that logged in later. Dialling with them as start-up parameters would make
  `RESET` exact inside a transaction too, but the site learns of a change after home's first new connection.
- **A login trigger's settings** are found by resetting everything in a transaction that is rolled back, and
  count as the session's own. The pool therefore changes only what differs, and never sends `RESET ALL`.

## `lastval()` is not mended

Nothing sets `currval` without moving the sequence. Saving the value at each hand-over and putting it into
later statements' text would cost every insert a query, which raises an error in the server's log whenever the
insert gave its own id. So a connection with sequence state goes to another session only when the pool is
full, and is wiped first. The first session then gets `55000`, and never another's value. `lastval()` has [since been carried](bug-lastval-in-a-full-pool.md).

## A client that hangs up

The pool cancelled its statement, to free its locks. A cancel also ends the wait for a synchronous standby,
and makes the commit visible. Looking at `wait_event` first is a race. `client_connection_check_interval`
has PostgreSQL end a running statement itself, and is not acted on during a commit.

## What a lost connection is called

`72000` promises that nothing was written, and the site must decide that alone. It now needs a proof from its
own catalog, through views and policies, and otherwise says `08007`. Reads of relations that it does not know
get the more cautious code.
