# A leader with damaged rows kept the lead

**Found by** a tester of the operator's tools, who saw it once.

**How it showed.** One bit had changed in the leader's rows. All three home nodes gave `XX000` for that table, since the
leader runs their statements, while `status` said that nothing was wrong.

**Cause.** A failed checksum failed one read, and nothing else heard of it.

**Fix.** The storage remembers it. The replica then hands over the lead whenever it has it, sends caches' reads to the
others, is not ready, and says why. It goes on voting and keeping the log, because stopping would cost the group its margin
for the sake of one table. A lone replica goes on answering what it can.

**Cost.** None while the files are whole. The read that finds the damage still fails.

**Test.** `ClusterIdentityTest.aLeaderThatFindsItsRowsDamagedHandsOverAndSaysSo`.
