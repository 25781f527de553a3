# The slot of a role that lost REPLICATION stayed, and held WAL

**Found by** a tester of the tools. It is fixed for a home that is following when the right goes.

**How it showed.** Home's role lost the attribute, and the stream went on. Once PostgreSQL had restarted, home could neither read the slot nor drop it, and it grew past its limit.

**Cause.** Dropping a slot asks for the attribute, and so does every new replication connection. One that is open is never asked again.

| option | against it |
|---|---|
| A temporary slot | Each reconnect would cost a comparison of every table. |
| A function that drops it with its owner's rights | Its owner needs the attribute too, so only a superuser's `setup` could make it. |
| A spare replication connection | It would need a second WAL sender. |
| **Drop it through the stream's own connection** | Chosen. |

**Fix.** Any change of a role makes home read the catalog. If its own role has then lost an attribute or a membership, it tries to drop a slot that does not exist. Managed services give the right
through a group, so only trying tells. On `42501` it ends the stream, and drops the slot through that connection. On 16, 17 and 18 the slot was gone 0.06 to 0.16 s after `ALTER ROLE`, and the tables came back with the right.
That run also showed the same warning three times a second in home's log. It is now logged once.

**Cost.** One more query in each reading of the catalog. Reads are passed through as soon as the right goes, where they used to stay until the next connection.

**What is left.** If no home node has a stream open at that moment, nothing of ours has the right, and PostgreSQL refuses both ways of dropping a slot. We tried, on 15 and 18, to drop, advance and consume the slot, to drop it
through a replication connection and through a `SECURITY DEFINER` function of the role's own, and to set `max_slot_wal_keep_size`. All were refused. A superuser's function did drop it, but Tidemark is set up without a superuser, and that
would leave the role a right which its administrator had just withdrawn.

**Tests.** `HarmTest.aRoleThatLosesReplicationWhileItIsFollowingLeavesNoSlot`, which failed before. `aRoleThatLosesReplicationWhileHomeIsDownLeavesItsSlot` is expected to fail.
