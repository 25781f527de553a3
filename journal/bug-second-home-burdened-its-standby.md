# A waiting home left a slot on its standby, and filled that server's log

**How it showed.** We moved to [a second home](a-second-home.md) and back, stopping each primary cleanly, so that it needed no rewinding. The former primary kept its slot as a standby, and nothing would ever have dropped it.
Each waiting node also had its standby log an error of seven lines every second, and about three lost connections. Its own log advised giving it the primary's URL, after which two homes would have fought for one slot.

**The cause.** A URL whose only host is a standby used to be a mistake, or a moment in a failover. [Slots were dropped](bug-slots-left-behind.md) only by the watch over several hosts. The board asked for a position that a standby does not have, and every loop that tried again dropped its socket with no goodbye.

**The fix.** A link knows that it has reached a lone standby. The board then asks nothing, the link hangs up properly, and the watch over the address tends the slot. The advice names the exception.

**Tests.** `FormerPrimaryTest.losesItsSlotThoughItIsTheOnlyHostOfAWaitingHome` failed before, and so did `SecondHomeTest` once it read the standby's log.

**What held.** Two runs of three moves each gave no wrong answer to users who carried tokens between two caches, one of which had no disk. In one run each move lost commits that the site had served, and the second home's clock was five minutes behind.
