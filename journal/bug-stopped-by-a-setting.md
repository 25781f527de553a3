# Ordinary settings stopped the mirror, and nothing said why

**Found by** testers of logins and of servers.

## Defaults that were meant for the application

With `transaction_timeout = '1s'`, the mirror never followed again after PostgreSQL had restarted, since the first seal compares time zones in one longer transaction. Home overrode the other four timeouts
at its login. It cannot name this one there, as 15 and 16 would refuse the login, so it sets it just afterwards where the release has it.

I then gave home's role some twenty other defaults, in eight groups, and had the mirror start and lose its slot under each.

| default | how it showed |
|---|---|
| `role`, set to the group that owns the tables | Home could not drop its slot, and so never began again. |
| A small `work_mem`, with a `temp_file_limit` | The catalog could not be read. |
| `standard_conforming_strings = off` | A table in the schema `pgatour` was never served, since `'pg\_t%'` lost its backslash. |
| `enable_indexscan = off` | Nothing showed, which was the worst. A policy that came and went between two looks is noticed by an index scan, and was not. |

Home now overrides these and their kin, and `exit_on_error`. Resetting every setting that comes from a role or a database would need no list, but it would miss the server's own file, and undo a `track_counts` that was set for home's sake.

**Cost.** One more round trip for each connection from 17 on. A role that reached its tables only through a default `role`, and does not inherit, now has to inherit.

## A warning that was not the commit's

A commit whose wait for a synchronous standby is cancelled succeeds with a warning, so home took any warning on a heartbeat for that. Near wraparound every transaction that takes an id gets one, and no site answered any read.

| option | why not |
|---|---|
| Go by the text or the SQLSTATE | The text is translated, and the code is the general `01000`. |
| Count only a warning from `SyncRepWaitForLSN` | It would confirm a commit wrongly if that function were ever renamed. |
| Excuse only one from `GetNewTransactionId` | `auto_explain` and audit extensions can warn of every statement too. |
| **Let warnings through only for the `COMMIT`** | Chosen. The connection asks for errors only, and a `SET LOCAL` just before the commit lasts through its wait. |

## A standby that holds the stream

From 17 the slot is a failover slot, so its stream waits for the slots in `synchronized_standby_slots`. An ordinary slot would not wait, but could then show a commit that the promoted standby lacks, and would cost a comparison of every table at each failover.
So it still waits, and `status` and `check` name the slot and the setting. `status` names a silent synchronous standby in the same way.

## PostgreSQL 19

Neither Debian nor conda-forge had it, so the tripwires have not been tried there. `check` now says so, and what it costs. The traces of policies and partitions rest on the same kind of behaviour but were trusted on any release, so such tables are now
passed through on an untried one.

**Tests.** `ServerSettingsTest`. It has `auto_explain` give the warning, and relabels a catalog as 19's. The others failed before. The real warning of wraparound was tried by hand, after `pg_resetwal`.
