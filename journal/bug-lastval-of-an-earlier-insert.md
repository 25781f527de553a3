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

`lastval()` and `currval()` then fail with `55000`, as they do when a full pool has handed the connection on. They never give a wrong value. Once a role has called either, its
connection is kept for it for a second after each insert, so that a driver's own call finds it.

To carry them, home would have to read them before the connection goes, and plant them on the next. I tried each half on PostgreSQL 18.

| way | what came of it |
|---|---|
| Read `lastval()` at each hand-over, in a block that catches its error | An insert and a hand-over took 216 µs in place of 120. |
| Read each `currval()` too | 2.2 ms with 300 sequences, since only an error says that one has none. |
| Plant a temporary sequence that starts at the value | `lastval()` was right, but `currval()` still failed. So did `lastval()` once that sequence was dropped or rolled back, so the connection would stay private. It fails in a read-only session. |
| `ALTER SEQUENCE ... RESTART`, `nextval` and `ROLLBACK` | Both were right, and the sequence was unmoved. But only its owner may, and it waited for an open insert while a bystander's insert waited 1.8 s behind it. |
| `setval` on the new connection | Not tried: it moves the sequence, so others would get ids twice. |
| Pin a session that has advanced a sequence | Not tried: every client that inserts would hold a connection, as nothing says that it will never ask. |

So the one way that plants both stalls other writers, and the other mends half the fault at a cost to every insert. The second was [built later](bug-lastval-in-a-full-pool.md).

## Tests

`ResidueTest` moves a session between two connections and back.
