# A routine ran with another tenant's types

## How it showed

A tester of rights gave each tenant a schema, and all of them one function with a `%ROWTYPE` variable. After a session of
one tenant, the next tenant's session got a secret column in place of its name, and stored 10.00 for 10.35. I then found
the same with one schema, after `ALTER COLUMN ... TYPE`: a new session got the old scale.

## The cause

PL/pgSQL looks up its variables' types once for each backend, as it compiles the function. `DISCARD PLANS` leaves that,
and so does `DISCARD ALL`.

## The fix

`Declarations` reads each routine's `DECLARE` sections, and the graph knows which names several types have.

| a routine that has run declares | its connection |
|---|---|
| Only PostgreSQL's common types | Is shared as before. |
| A type of the user's, by a name that is qualified or that only one type has | Goes to another session only after a look has shown the same catalog, and is otherwise replaced. |
| A name that the search path chooses among several | Goes to no other session, and none of its routines' answers is kept. |

The last row also holds for any routine that has run under another `standard_conforming_strings` or other `plpgsql.` settings than the
login's, which the compiler reads too. A session that has such settings gets no connection on which a routine has run.

Keeping such a connection for sessions with the same search path would not do. The next may change its path or its role
inside a transaction, when it can no longer be given another connection.

At first I replaced such a connection for its own session too. A tester of the fix found that `lastval()` then failed after anybody's migration. A session
now keeps its connection, and the types that it has, as it would in PostgreSQL.

## What it costs

The second row adds a look to each hand-over, and a new backend after each migration. In the third, an application with more
sessions than the pool has connections pays for a new backend at most loans. Declaring the variable as `record` avoids that.

## Tests

In `CleanConnectionsTest`: `aTenantsRoutineHasItsOwnTypes`, `aRoutineIsCompiledUnderItsOwnSessionsSettings`,
`aMigrationTakesNoConnectionFromItsOwnSession` and `aRoutineHasTheTypesThatTheLastMigrationLeft`.
`CatalogGraphTest` has the forms of declaration.
