# A leader that alone could not reach the promoted standby kept the lead

**Found by** a tester of the fixes for failovers.

**How it showed.** Only the leader had no route to the standby, which was then promoted. If the old primary lived on, 55 confirmed inserts were lost there. If it was stopped, every statement failed, and the lead never moved.

**Cause.** Home nodes told each other of failovers only as they started. And a leader gave way only to a node that knew exactly what it knew.

**Fix.** If the URL lists several hosts, each node asks the others every second, and takes what is news to it. The leader so leaves the old primary, and then gives way as any that reaches no server does.
It stays only while a host refuses its login, since the others may then be using a former primary.

**Cost.** Two small questions a second from each home node. Until the next one, such a leader is a home whose successor is [out of reach](bug-successor-out-of-reach.md#what-has-no-fix).

**Test.** `ClusterIdentityTest.aRunningMirrorHearsOfTheOthersFailovers`.
