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
| A type of the user's, by a name that is qualified or that only one type has | Is lent again only after a look has shown the same catalog, and is otherwise replaced. |
| A name that the search path chooses among several | Goes to no other session, and none of its routines' answers is kept. |

Keeping such a connection for sessions with the same search path would not do. The next may change its path or its role
inside a transaction, when it can no longer be given another connection.

## What it costs

The second row adds a look to each loan, and a new backend after each migration. In the third, an application with more
sessions than the pool has connections pays for a new backend at most loans. Declaring the variable as `record` avoids that.

## Tests

In `CleanConnectionsTest`: `aTenantsRoutineHasItsOwnTypes` and `aRoutineHasTheTypesThatTheLastMigrationLeft`.
`CatalogGraphTest` has the forms of declaration.
