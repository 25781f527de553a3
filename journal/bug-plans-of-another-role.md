# A role ran on plans that another role had made

## How it showed

A tester of rights had one login take a role for each request, by `SET LOCAL ROLE`. A visitor got a signing key and
payroll data, which only staff may read. After `REVOKE managers FROM ann` or `NOBYPASSRLS`, even new sessions kept the lost
rights, for as long as the pool's connection lasted.

## The cause

PostgreSQL checks `USAGE` on a schema as it parses, and `EXECUTE` on a function that it inlines or folds as it plans. It
looks again neither when the role changes nor when a membership does. That is harmless while a backend has one client. The
pool held that the role has no bearing on plans, so it shared statements across `SET LOCAL ROLE`, and left routines'
plans for the next session.

## The fix

- The role counts as a setting that bears on meaning. A statement is shared only while the transaction has the role
  of its key, and is given up if that transaction goes on to change the role.
- Whenever a connection that has run a routine goes to another session, it gets `DISCARD PLANS`.
- When a role's attributes or memberships change, or those of a group that it is in, the connections of its logins are
  closed as soon as they are free. A superuser's are closed for any role's change. One that is private to a session, or has its `lastval()`, stays with that session alone,
  and no more of its routines' answers are kept. Home watches the roles for as long as its pool has connections.

My first plan was to discard only when the roles differ. But the pool learns the next session's role in the middle of its
transaction, and `DISCARD PLANS` takes a snapshot, which a later `SET TRANSACTION` would notice. It also fails in an
aborted transaction. Discarding at the hand-over needs no such care. It also covers plans that were made inside a
`SECURITY DEFINER` function, or under another time zone.

## What it costs

After a statement that has run a function or a trigger in SQL or PL/pgSQL, the next session's loan takes one more round trip inside
the home site, and PostgreSQL plans that connection's statements again. Where an operator, a cast or a domain has such a function,
that holds for every hand-over. A role for each request costs no new backend, but its statements are parsed for each
session. I have not measured these.

## Tests

In `CleanConnectionsTest`: `aRoleGetsNoPlanThatAnotherRoleMade`, `aNewSessionHasNoRightsThatItsRoleHasLost` and
`aRoleForEachRequestNeedsNoNewBackend`.
