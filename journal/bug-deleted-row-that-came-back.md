# A delete removed a row that had come back since its stale read

**Found by** the simulator, in seed 222 of two clusters, minutes after lone writes had begun to wait for their reads before they run.
It is the first true lost update that it has shown since [its rows had locks](the-simulators-lost-updates.md).

**How it showed.** A read shows a row that has been deleted. Another writer makes a row with that key, and the reader's `DELETE` removes it.

**Cause.** The probe finds no row, and PostgreSQL cannot say who removed it. So the site's log decides: if the row was gone already, the
statement is innocent. The site took the row's last change for the truth, though the log can lack the comeback in three ways.

- It had to reach only the position from *before* the statement. The new wait put a round trip between those two, and a lock always could.
- The table had left the site, as after a large commit, so the log had nothing more of it.
- After 2 s without the log, the site answered with what it had.

We first blamed only the position, and wrote a simulated story for that. It passed without the fix, since a healthy log is as quick as
home's question. The seed's table had in fact just left the site.

**Fix.** Home sends a second position from after the statement, which its counters bring anyway. The site says that the row was gone only
if its log has reached that, still has the table, and shows no bulk change since. Otherwise a missing row counts as the statement's.

**Cost.** A delete that does not name its keys can be refused needlessly while its table is out of the site, if a row that its connection
read stale is missing.

**Tests.** In `StaleSavesBesideMigrationsTest`, `aMissedRowThatComesBackWhileItsDeleteWaitsIsNotDeleted` and the first case of
`aMissedRowThatComesBackUnnamedByTheLogIsNotDeleted` lost the row without the fix.

## Two lesser finds of the same runs

- **A write was answered after over 5 s** (seeds 4027 and 4086). It reached PostgreSQL late, as after a cut, and then waited its full 2 s
  for a stalled log. That wait now ends 3.4 s after the statement came, but lasts at least 0.6 s.
- **A refusal named a commit that no recent read had missed** (seed 4448). Two marks of one row were merged, and the later had no commit
  to name, so the earlier's stood in. The detail now comes from the later one.

Only their seeds showed these two, and neither has a test of its own.

Seed 278 of two clusters still fails. Its write starts 3.9 s after it was sent, amid four changes of the primary, and PostgreSQL then goes
silent. That fits the known issue of a statement that is still running after 3.5 s, and we did not trace it further.
