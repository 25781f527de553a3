# `FETCH ABSOLUTE` gave a later row of a half-fetched portal

**Found by** a developer who was trying SQL's commands on spent portals.

**How it showed.** A site had sent one row of a driver's portal. `FETCH ABSOLUTE 3` then gave the fourth.

**Cause.** When the transaction went home, PostgreSQL was given only the rows that were left, and counted from the first of those.

**Fix.** It is given all the rows, and an Execute of the site's own takes the portal past those that were sent.

**A wrong turn.** Our first version ended the transaction with `08006`, since the site read every row that answered a message of its own as a token.

**Cost.** The rows that were sent, at most 256 KB for a portal, travel home and back once.

**Test.** `FetchedInPartsTest.aHalfFetchedPortalKeepsTheNumbersOfItsRows`, which was expected to fail before.
