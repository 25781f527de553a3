# `postgres remove` stopped at a table of another owner

**Found by** a tester of the tools.

**How it showed.** Three tables had the whole row as their identity from `setup`, and the first had since been given to another role. `postgres remove` failed there. The other two went on logging whole rows, and the standbys were never visited.

**Cause.** The first step that failed ended the command. Beside that, PostgreSQL only warns of a `REVOKE` by a role that may read a table but does not own it, so the mark of such a table stayed while we said that it had gone.

**Fix.** The command does every step that it can, lists the others with PostgreSQL's reasons, and exits with 1. Two steps still wait for others. Identities stay while the publication does, since going on would have kept them and
lost their marks. A list of an earlier release stays until it is empty. Taking a mark off now fails for anyone but the owner.

**Cost.** None.

**Test.** `HarmTest.aRemovalGoesOnPastWhatItMayNotUndo`, which failed before. The command was also run against PostgreSQL 15, first as home's role and then as a superuser.
