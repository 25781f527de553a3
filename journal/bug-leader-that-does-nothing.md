# A leader with a stalled disk, or no path to PostgreSQL, kept the lead

**Found by** a tester of the operator's tools.

**How it showed.** The leader's volume was frozen, and for the minute that it was watched the built-in database refused every statement. In another run only the leader lost its route to PostgreSQL, and every site failed while two healthy home nodes stood by.

**Cause.** Raft's heartbeats need neither a disk nor PostgreSQL, so no election began.

**Fix.** `Abdication` looks four times a second, on a thread that needs no disk. It passes the lead on once the log has stood still for 4 s while the others were shown to do better: both have stored or applied more, or one reaches PostgreSQL
and the leader does not. Trouble that all three share therefore moves nothing. Nor does it yield to a node that knows of other failovers than it does, since that one may be reaching a former primary.

**Cost.** A path that swallows packets is noticed only when the next dial has timed out, which takes up to 15 s more.

**Tests.** `ReplicationTest.aLeaderWhoseDiskHasStalledPassesTheLeadOn` and `ClusterIdentityTest.aLeaderThatCannotReachPostgresPassesTheLeadToOneThatCan`.
