# A COPY's early tag, and a timeout's code

0.3.0 has both bugs too. The first has [since been fixed](bug-replies-before-their-commit.md).

**Found by** a tester of ordinary clients.

**How they showed.** A client ran `COPY` by the extended protocol outside a transaction, and did not wait for ReadyForQuery. After the tag had come, a neighbouring cache missed the row in 12 tries of 20. Apart from that, a write that commits by itself and outlasts `transaction_timeout` always gets `08007`, where PostgreSQL gives `25P04`.

**Cause.** The gateway sends a Flush after a `COPY` and after its data, and holds a tag back only once the group's Sync has been taken. So the tag leaves before the commit, while PostgreSQL would keep it in its buffer until then. The timeout ends the session, and a site takes every fatal error during a write that may commit for one that may have come after the commit.

**Test.** `WriteRepliesTest` has one for each, marked as a known bug. The first keeps the commit waiting in a deferred trigger.
