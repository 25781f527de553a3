# Home altered its publication without end, and missed that it was widened

**Found by** a tester of the mirror.

**How it showed.** On 18, after the owner set `publish_generated_columns`, home ran `ALTER PUBLICATION` 20 times a second, and served no table. And a publication that was widened to a schema was noticed only at the next connection.

**Cause.** That option counted as unsound, but the statement that resets the options left it out. Nothing looked at the widening in a later reading of the catalog.

**Fix.** The statement resets it too. A reading that finds the publication widened ends the connection, so that home stands aside and says why.

**Cost.** None.

**Tests.** `HarmTest.everyOptionOfThePublicationIsPutBack` and `aPublicationThatIsWidenedIsNoticedAtOnce`. Both failed before.
