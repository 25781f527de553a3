# `lastval()` gave the id of an earlier insert

## How it showed

A tester of sessions cut a cache off from the leading home node for 1.6 s. One insert went through another node's pool. The next `lastval()` went to
the leader again, and gave the id of the insert before.

## The cause

Each pool kept a session's last connection under the session's name, and could not know that the session had been elsewhere since.

## The fix

A session takes a new name whenever it comes to a connection that does not have its present one, and the reply tells its site. Any connection
that it left earlier then counts as another session's, and is wiped before use. That holds for prepared statements and for state of unread code too.

## What is left

`lastval()` and `currval()` then fail with `55000`, as they do when a full pool has handed the connection on. I looked again for a way to carry them:

| way | against it |
|---|---|
| Pin a session that has advanced a sequence | Every client that inserts would hold a connection, as nothing says that it will never ask. |
| `setval` on the new connection | It moves the sequence, so others would get ids twice. |
| A temporary sequence that starts at the value | It serves only `lastval()`, needs the right to make temporary objects, and keeps the connection from all other sessions. |

None was built. `CarriedStateTest.lastvalOutlastsAFullPool` is expected to fail.

## Tests

`ResidueTest` moves a session between two connections and back.
