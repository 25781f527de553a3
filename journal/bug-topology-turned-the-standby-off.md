# Installing `postgis_topology` turned the standby off

**Found by** a tester of standbys.

**How it showed.** With the extension installed and never used, the standby answered no read.

**Cause.** Its implicit cast reads tables that nothing names, and every cast counted for every query.

**Fix.** A cast needs a value of its type. [Listing where one can come from](bug-needless-pins.md) had seemed too easy to get wrong, so we let `pg_depend` list it. If only routines and the casts from it depend on the type, the cast counts just for those routines and for texts that spell the type. Anything else, such as a column or a domain, has it count everywhere as before.

With the extension itself, the standby then answered all 120 reads of the tester's case.

**Cost.** Routines are known by name, so PostGIS's namesakes of the extension's, such as `ST_Simplify`, still go home.

**Still open** once a table has such a column. That costs only time.

**Tests.** `CatalogGraphTest.aQueryThatCannotReachItDoes` was an expected failure. `theCastOfATopologyRunsOnNoStandby` and `aColumnOfItsTypeReachesIt` guard the other side, and `aColumnOfATopologyKeepsNoOtherQueryOffTheStandby` is expected to fail.
