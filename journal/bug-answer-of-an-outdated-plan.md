# A routine's outdated plan answered for every session

**Found by** a tester of what sites answer by themselves, as a lead without a script. Testers of the core and of the clients then each reproduced it, also with a closer overload and a renamed label of an enum.

**How it showed.** A PL/pgSQL function read `rates` from `public`. A migration then made another `rates` in a schema that comes earlier on the path. A new session of PostgreSQL's read the new one, and a new session through a site the old one, even with the migration's token. So it was with a function that hid another.

**Cause.** PostgreSQL plans again when something that a plan names is changed, but not when it is merely hidden. A session that has run the routine keeps its old meaning, and that is right for that session. But the site kept the answer and gave it to all the others. Prepared statements were safe, since a site has them prepared again under each new catalog before it keeps an answer.

**A wrong guess.** Our first test passed on the old code, and we nearly dropped the lead. If the gateway hears of the migration from the look that ends the routine's own transaction, it distrusts that transaction and discards the plans. The bug needs the gateway to hear of it in between, which on a live system it nearly always does.

**Fix.** A connection notes the catalog under which its routines first made plans. Under any other, its routines' answers are not kept, and the plans are discarded after the next read, as they already were after a change of settings.

A tester of that fix found that it missed a routine behind an operator, which no verdict names. In a database that has one, every statement now counts as running routines for this.

**Cost.** After a migration, each connection's first answer from a routine is not kept.

**Test.** `KeptAnswersTest.aRoutinesOutdatedPlanGivesNoAnswerToOthers`. Each of its three cases failed before.
