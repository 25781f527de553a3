# A copy that ran as a primary took over with no promotion

**Found by** testers of the operator's tools, in four ways.

**How it showed.** Each time home confirmed writes on the wrong server, and `status` said that nothing was wrong.

- A standby was rebuilt without `standby.signal`. It took over for good at the real primary's next restart.
- So did one that `pg_createsubscriber` had given another system id. The mirror could then go back while the pool stayed.
- A former primary that was rewound and started without `standby.signal` was used once home had restarted.
- A standby that had missed a `pg_upgrade` was promoted as the way back. After a restart, home returned to the upgraded server.

**Cause.** Any primary was allowed unless another had a later timeline of the same system. Between two such, the choice was whichever answered first, and it was never recorded.

**Fix.** The burden is now on the newcomer. A host takes over only if it has a later timeline, was seen to be promoted, leads to the very server that was in use, has Tidemark's slot, or if the old primary has become a standby. One that is seen
running beside the primary is marked in `TIMELINES` until it is promoted. A promotion that is seen now replaces hosts of other systems too.

The slot is what [the earlier try](bug-replaced-primary-revived.md) lacked. A shared disk that moves to another host has it, and so has a successor to which a name has moved. `pg_basebackup` and `pg_rewind` both leave slots out.

A home node that starts also learns the others' `TIMELINES` in the roll call. So a replacement, or one that was down during a failover, no longer uses a former primary while the successor is down.

**Cost.** A base backup that is started on another listed host with no recovery, while the primary is down, looks just like that slip. It is refused until home is restarted with a URL that does not list the old primary, and the error says so.

**What has no fix.** A copy of the whole disk, slot and all, that starts while the primary is down is byte for byte a disk that has moved.

**Tests.** `SuccessionTest`, and `FormerPrimaryTest.staysInUseThroughARestartBesideACopyThatWasStartedAsAPrimary`. One test of a moving disk had both hosts run at once and then expected the second to be used, which is this bug. It now has them run in turn.

**Later.** A copy now takes over only when [an operator adopts it](adopting-a-primary.md).
