# A member without the owner's rights could unpublish a table

**Found by** a tester of rights.

**How it showed.** A role that belonged to a table's owner with neither `INHERIT` nor `SET` called `tidemark_unpublish`, and took the table out of the sites.

**Cause.** The function asked whether the session's user was a member of the owner, in any way.

**Fix.** It asks whether the role as which the caller acts has the owner's rights, as `ALTER TABLE` does. A running home, or `setup`, replaces the function of an earlier release.

**Cost.** A member that does not inherit must `SET ROLE` first, as its migration must.

**Test.** `HarmTest.onlyTheRightsOfItsOwnerUnpublishATable`, which failed before.
