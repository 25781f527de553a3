# Three migrations failed although they were sent through Tidemark

**Found by** a tester of the mirror.

| how it showed | cause | fix |
|---|---|---|
| Up to 17, `SET UNLOGGED` got `55000` on a table to which `setup` had given its identity, by the manual's recipe too. | We noted such tables in a second publication, and any publication forbids that. | They are marked in another way, below. |
| On 18, a primary key moved to a generated column, and the next `UPDATE` got `42P10`. | Our test for a lacking identity looked for generated columns only under `FULL`. | It looks among the identity index's key columns too. |
| `SET UNLOGGED` just after `CREATE TABLE` got `55000` now and then. | Our block took no lock, so it missed a publishing that had not committed. | It first takes the lock that the statement will. |

## Where to note that an identity is ours

| option | |
|---|---|
| Keep the publication, and have our block leave it too | A migration that goes straight to PostgreSQL would need a second line, for some tables only. And a superuser's `setup` made that publication its own, after which home could not change it, as a tester of the tools found. |
| A comment on our publication | Ids do not survive a dump, and names do not survive a renaming. |
| A table of our own | It would be in the user's dumps and publications, and need a schema. |
| **A grant of `SELECT (cmax)` to the table's own owner** | It gives no right, is changed under the table's lock, and follows the table everywhere. `REVOKE ALL` from the owner removes it, and we then leave the identity as it is, which harms nothing. |

Home or `setup` marks the tables that an earlier release listed, and drops that publication.

**Cost.** A dump that has privileges shows that grant.

**Tests.** In `HarmTest`: `anIdentityOfOursKeepsNoTableFromBecomingUnlogged`, `aKeyMayMoveToAGeneratedColumn` and `aTableThatIsJustBeingPublishedMayBecomeUnlogged`. All failed before.
