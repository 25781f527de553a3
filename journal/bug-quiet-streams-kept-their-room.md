# Quiet streams used up the windows of forwarded bodies

**Found by** a tester of forwarding.

**How it showed.** Beside 2,500 idle event streams, a response of 250 KB took five round trips in the place of one.

**Cause.** A receiver reported what it had passed on only in steps of 16 KB, so each stream's last bytes counted against its sender for as long as it lasted.

**Fix.** The rest is reported each second.

**Cost.** One small message a second for each stream that has moved.

**Test.** `CrowdsTest.quietStreamsGiveTheirRoomBack`.
