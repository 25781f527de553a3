# The slot of a role that lost REPLICATION stays, and holds WAL

**Found by** a tester of the tools. It is not fixed.

**How it showed.** Home's role lost the attribute, and the stream went on. Once PostgreSQL had restarted, home could neither read the slot nor drop it, and it grew past its limit.

**Cause.** Dropping a slot asks for the attribute, and so does every new replication connection. These options were reasoned, and none has been run:

| option | |
|---|---|
| A temporary slot | Each reconnect would cost a comparison of every table. |
| A function that drops it with its owner's rights | Its owner needs the attribute too, so only a superuser's `setup` could make it. |
| Drop it through the stream's own connection, as soon as the attribute has gone | The one to try. It cannot help if no home node is following at that moment. |

**Test.** `HarmTest.aRoleThatLosesReplicationLeavesNoSlot` is expected to fail.
