# `postgres check` passed where `setup` failed, and a superuser's `setup` shut home out

**Found by** testers of the tools.

**How it showed.** `check` said that nothing was lacking, and `setup` then failed, for want of PL/pgSQL, or of `CREATE` on the database. After a superuser had run `setup` first, home's role did not own the publication.
The remedy that `check` gave for that left the superuser's function behind, so that `remove` failed.

**Cause.** `check` did not ask for the language, and asked for `CREATE` only while there was no publication, although `setup` may also make a schema. `setup` made everything as whoever ran it.

**Fix.** `check` asks for the language, for `CREATE` whenever something is yet to be made, and for each of our publications. Its remedy hands over the function too. A superuser's first `setup` acts as the one ordinary role
that may log in, replicate and create, and owns a table. If there are several or none, it cannot know, and acts as itself. It always says as which role home must connect.

**Cost.** None.

**Tests.** In `HarmTest`: `aCheckPassesOnlyWhereSetupWill`, `aSuperusersSetupLeavesThePublicationToTheRoleThatCanBeHomes` and `aRemedyHandsOverAllThatASuperusersSetupHasMade`. All failed before.
