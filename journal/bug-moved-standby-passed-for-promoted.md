# A standby's address moved to a copy, which passed for a promotion

**Found by** a tester of [the fix for a copy that took over](bug-copy-took-over.md).

**How it showed.** A base backup was started without `standby.signal`, and the listed standby's address was pointed at it while that standby still ran. Home left the real primary for good, and a confirmed update was gone.

**Cause.** A host that was a standby at one look and a primary at the next counted as promoted, though the two looks were at different servers.

**Fix.** The watch forgets that a host was a standby as soon as it leads to another server. That one then needs a later timeline or the slot, as any other does.

**Cost.** None.

**Test.** `FormerPrimaryTest.staysInUseWhenItsStandbysAddressMovesToSuchACopy`, which failed before.
