# The Python and Java helpers lost the token of a read

**Found by** a tester of clients.

**How it showed.** After a write that counts for every table, such as one with a trigger that computes its SQL, a user read the new row at one site and the old row at the next.

**Cause.** Any statement raises a connection's token to such a write of its role's, and so did the `COMMIT` with which these helpers ended their own `use_token`. They took that value for the one that they had handed over.
The user's read then had the same label, so nothing seemed to have changed.

**Fix.** They hand over in one statement, with auto-commit on for that moment. The Java client's positions go in the same statement. The other helpers never sent a second one.
Always taking the connection's token would have served for timestamps, but not for a position, which must be kept until something covers it. Raising the token only at a read would mend old copies of the helpers too,
but the site's use of its catalog rests on that token in several places.

**Cost.** None. A loan takes one statement fewer.

**Tests.** `SharedWritesTest.theJavaClientNotesAReadOfAWriteThatCountsForEveryTable`, and `positions_test.py`.
