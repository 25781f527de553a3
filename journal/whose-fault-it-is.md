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

## What happens without Tidemark too

Each row names its tests in `WithoutTidemarkTest`, where no node runs. They use the machine's usual PostgreSQL, which was 15 when they were written.

| Entry | Without Tidemark | Test |
|---|---|---|
| A write starts after its `08007`, and replaces a later one. Or a role's wait for such a write is cut short. | A server process is stopped, its client gives up, another role writes, and the process wakes. Even a plain `UPDATE` then replaces the later write, and no role is made to wait at all. | `aWriteThatItsClientHasGivenUpReplacesALaterOne` |
| A killed cache's write commits after its retry. | So does that of a killed PgBouncer. | `aKilledPoolersWriteCommitsAfterItsRetry` |
| A site's standby confirms commits. | A second standby of the same name confirms a commit that the first lacks. | `aSecondStandbyOfTheSameNameConfirmsWhatTheFirstLacks` |
| A statement waits while its process is stopped. | A direct client gets no answer, despite `statement_timeout`. | `aStoppedProcessGivesNoAnswerDespiteItsTimeout` |
| A hung proxy or a paused home node keeps a transaction's locks. | So does a stopped PgBouncer. | `aPausedPoolerKeepsItsTransactionsRowsLocked` |
| Without a token, a read through another cache misses a write. | So does a read on a standby, with no bound. | `aStandbyMissesAConfirmedWrite` |
| The slot fills the disk. | Any slot that nobody reads keeps its WAL, though its role has lost `REPLICATION`. | `aSlotThatNobodyMayReadKeepsItsLog` |
| One busy table makes the others lag. | A slot whose publication is empty still decodes every row. | `aSlotDecodesTheRowsOfAnUnpublishedTable` |
| New `tzdata` is missed. | An open connection keeps a zone's old rules, while a new one has the new. | `anOpenConnectionKeepsAZonesOldRules` |
| An edited dictionary is missed. | An open connection keeps the old words until the dictionary is altered. | `anOpenConnectionKeepsADictionaryUntilThatIsAltered` |
| A catalog that is edited by hand is missed. | After an `UPDATE` of `pg_constraint`, an open connection keeps the old check. | `anOpenConnectionKeepsACheckThatIsEditedByHand` |
| An edited locale is missed. | A standby whose English locale is really the Swedish one sorts by that, with no warning. | `aStandbyOrdersTextByItsOwnMachinesLocaleWithNoWarning` |
| `application_name` is empty after a reset, a seed is lost, or a wrongly marked C function leaves state. | Through PgBouncer the name is empty after a plain `RESET`, a plain `setseed` is lost, and one client sees another's `isn_weak(true)`. | `aPoolerLosesANameAndASeedAndSharesACompiledFunctionsState` |
| A pooler other than PgBouncer loses the token. | PgBouncer itself loses any setting but the few that it restores, with no error. | `aPoolerLosesASessionsSettingWithNoError` |

One entry failed the rule, and is among the bugs again. An undeclared parameter takes its column's new type if a migration follows its query's preparation. By its source, PgBouncer 1.21 does the same on each new connection. But the suite has
Debian's 1.18, which keeps no prepared statements, and a test that parses a statement twice by hand would show only our own reading.

## The tests of these entries

Seventeen expected failures now assert the documented behaviour instead, with the same steps and the opposite assertion, so a change in either direction is noticed. Those that need a race or a long wait to show their fault are still
expected failures: a write in doubt, a stopped process, a paused home node, a moved address, a lost seed, a partition's edited bound, and the decoding of an unpublished table.

## The order of writes

The guarantees said that a write in doubt "cannot replace a later write of anyone's", since home sends its commit only once it holds its rows' locks. But locks order only rows that both writers can see.
An `INSERT` is held, another session's `DELETE` of that key is confirmed with no rows, the late commit arrives, and the row is there. That happens on PostgreSQL alone, in `locksDoNotOrderAnInsertAndALaterDeleteOfItsKey`. The promise now says what a lost direct connection means:
the write can commit until its process has ended, and a retry needs a key.
