# JDBC stored dates with day and month swapped

**Found by** a tester of clients.

**How it showed.** With `options=-c DateStyle=ISO,DMY`, the text `01/02/2027` was stored as 2 January.

**Cause.** The driver also sends `DateStyle=ISO`. That setting keeps whichever half a value leaves out, so PostgreSQL applies both in turn. The cache kept only the last.

**Fix.** The earlier values go to PostgreSQL too, as switches, which it applies first. Merging them at the site would have meant copying its rules for words such as `German` and `DEFAULT`.

**Test.** `LoginStateTest.eachDateStyleKeepsTheHalfThatItLeavesOut`.
