# `postgis_topology` and common audit triggers pinned every session, and other databases' pins never gave way

**Found by** a tester of standbys, and by the developer of [pinning](pinning-unread-code.md).

| How it showed | Cause | Fix |
|---|---|---|
| With `postgis_topology` installed and never used, 48 of 120 sessions ended with `57P01`. | Its implicit cast to `geometry` runs computed SQL, and a cast counts for every statement. | We read that function, in release 3.6.3. It selects from quoted names by numbers, so it now counts as a read, as the extension's compiled code already did. |
| A trigger that gave `%s` its table's name, or joined `TG_RELID::regclass` to a string, pinned its sessions. | `%s` counted as any SQL, whatever it was given. | It counts as a name if its argument would have on its own. So does the trigger's table as a `regclass`. |
| Once pinned sessions of other databases had their half of the pool, the next got `53000` for good. | They counted as known to hold something, and nobody gave way to one who lacked only that half. | They are pinned by doubt like any other, and the longest idle of them gives way. The mirrored database's sessions are spared. |

**Not chosen.** Counting a cast only where its source type can occur would serve any extension. But a value can come from a column, a result, an operator, a domain, an array or another cast, and one missed way would lose state in silence.

**Still open.** A trigger that runs a variable or `TG_ARGV` as SQL pins, since it can set anything. `CatalogGraphTest.aTriggerThatIsOnlyGivenATablesNamePinsNoSession` is expected to fail. Reading the arguments of each trigger would mend that form.

In a rerun with `postgis_topology` no session ended, but none used the standby either. That was [mended later](bug-topology-turned-the-standby-off.md).

**Tests.** `CatalogGraphTest.theCastOfATopologyPinsNoSession`, three new cases of `allUnreadCodeMayKeepStateUnlessItIsVouchedFor`, and `GivingWayTest.aSessionOfAnotherDatabaseGivesWayWhenThoseHaveTheirHalfOfThePool`. All failed before.
