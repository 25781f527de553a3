# Whose fault a known issue is

## The problem

The README listed some thirty ways to lose a write, answer wrongly or hang, and the list did not shrink however many we mended. Split where an entry named several faults, they came to 39.
We tried most of them without Tidemark: directly, on a hot standby, and through PgBouncer 1.18 in transaction mode, on PostgreSQL 18.6. Six were our own and could be fixed, and four had had a failed attempt.
The other 29 also happened without Tidemark, or could not be detected.

For those, a fix can only narrow a window, and each such fix had brought faults of its own. The hold on commits narrows a race that a direct connection has too. It caused the locks behind a hung proxy, early replies,
a false `25001` and `2D000`, and a late `statement_timestamp()`.

## The options

| Option | Why not |
|---|---|
| Go on narrowing | It had added bugs about as fast as it took them away, and no narrowing lets an entry go. |
| Keep one list | A user cannot tell what to wait for from what to guard against for good, and our own bugs hide among the rest. |
| Drop what PostgreSQL has too | The advice is still needed, and the claim "PostgreSQL does it too" is easy to make and wrong now and then. A hung proxy keeps an open transaction's locks without us, but not those of a write that commits by itself. |
| **Three lists, with a rule for moving** | Chosen. |

**An entry leaves the open bugs only with a test that shows the same result without Tidemark, or with a proof here that nothing can detect it.** It keeps its advice and its test, and gets no more code.

## What nothing can detect

Each proof gives two histories in which a node has the same bytes, and the promises demand different acts. [Lost commits that no node can tell from an ordinary day](what-no-node-can-tell.md) has those for a former primary,
a moved address, an abandoned home, and most of the built-in database's folders being put back.

| Entry | The bad history | The one that looks the same |
|---|---|---|
| A machine wakes with both clocks stopped. | It was frozen for a minute, with a proof of 10 ms of age in its memory. | It was never frozen. Memory, clocks and inbox are equal, and a read must be answered with no round trip. |
| A cache shows the old log after home is resumed from a snapshot. | Home was put back just after it sent the cache's newest proof. | Home runs on, and its next proof is on the way. The cache has had the same packets. |
| The built-in database stops if one replica is down and another crashes. | The two committed without the survivor, and the one that returns has had its disk put back to before that. Going on loses the commit. | It merely crashed, and nothing was committed. Its disk and the survivor's state are equal in both, so it must wait in both. |
| A second restore of one backup lets the first one's tokens pass. | The backup was restored, that database's clock went a day ahead, and its folders are lost. | The backup has never been restored. It has the same bytes, and the clock shows the same time, so the new history begins at the same timestamp. |
| `now()` is the time of the first statement in PostgreSQL. | After `BEGIN` the client will write. PostgreSQL fixes the time as it receives `BEGIN`, and nothing can set it, so that must be sent at once. | After `BEGIN` the client only reads, and is promised that PostgreSQL is not involved. The site has had the same five bytes. |
| A lost key reads and lies. | A thief has the key. | Its owner has it. The key is all that a node shows, so the handshakes are equal until the operator shuts it out. |
| Without a token, a read misses a write for 2 s when both its site and home are split. | A write was confirmed through a cache and a home node that are both cut off from the reader. | Those two are dead, and nothing was written. The reader has had the same packets, its proof is young, and it must answer. |

## What happens without Tidemark too

| Entry | Without Tidemark |
|---|---|
| A write starts after its `08007`, and replaces a later one. | A server process was stopped, its client gave up, another role wrote, and the process woke. The old write replaced the new one, directly and through PgBouncer. Directly even a plain `UPDATE` does so. |
| A role's wait for its write in doubt is cut short. | It is the same race, and neither PostgreSQL nor PgBouncer makes a role wait at all. |
| A killed cache's write commits after its retry. | So did that of a killed PgBouncer, and of a direct client that closed its socket. |
| A site's standby confirms commits. | A second standby of the same name confirmed a commit while the first was down. |
| A statement waits while its process is stopped. | Direct and pooled clients got no answer until their own timeouts. |
| A hung proxy or a paused home node keeps a transaction's locks. | A stopped PgBouncer kept a row locked for all 12 s that another writer waited. |
| The slot fills the disk. | Any slot that nobody reads keeps its WAL, whatever its role may still do. |
| One busy table makes the others lag. | Any logical subscriber's sender decodes all of the WAL. |
| New `tzdata`, an edited dictionary, or a catalog that is edited by hand is missed. | An open connection keeps a zone and a dictionary for life. After an `UPDATE` of `pg_constraint` it kept the old check, while a new one had the new. |
| An edited locale is missed. | A standby sorts by its own machine's locale, and PostgreSQL compares only a version, which an edit leaves alone. |
| `application_name` is empty after a reset, a seed is lost, or a wrongly marked C function leaves state. | Through PgBouncer the name is empty after a plain `RESET`, a plain `setseed` is lost, and one client saw another's `isn_weak(true)`. |
| An undeclared parameter takes its column's new type. | PgBouncer parses a statement again on each new connection, with only the client's declared types. |

## The order of writes

The guarantees said that a write in doubt "cannot replace a later write of anyone's", since home sends its commit only once it holds its rows' locks. But locks order only rows that both writers can see.
An `INSERT` is held, another session's `DELETE` of that key is confirmed with no rows, the late commit arrives, and the row is there. That happens on PostgreSQL alone. The promise now says what a lost direct connection means:
the write can commit until its process has ended, and a retry needs a key.
