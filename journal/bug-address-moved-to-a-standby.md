# An address moved to a standby, and the old primary stayed in use until after the promotion

**Found by** reading, while we looked for an order of a switchover that loses no write.

**How it showed.** The address was pointed at a standby, which was promoted later. Home kept its open connections to the old primary all that time, and for up to a second after the promotion, when their writes no longer reached the standby.

**Cause.** Only a new connection that found another *primary* ended the old ones.

**Fix.** One that finds a standby ends the connections which that host has to a primary. So whoever moves the address first, and promotes once the standby has caught up, loses nothing.
The old server is not barred, and is used again as soon as the address leads there.

**Cost.** An address that strays to a standby for a moment costs the open connections.

**Test.** `FormerPrimaryTest.isLeftOnceItsAddressLeadsToAStandbyThatIsYetToBePromoted`, with one host and with two. It failed before.
