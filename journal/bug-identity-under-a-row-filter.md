# Removal took away an identity that the user's row filter needed

**Found by** a tester of the tools.

**How it showed.** A table got the whole row as its identity from `setup`, and later a primary key and a publication of the user's own with a row filter. After `postgres remove`, its updates got `42P10`.

**Cause.** We took a primary key to mean that no publication needs the whole row. A row filter may name only the identity's columns.

**Fix.** The identity also stays if another publication of updates or deletes has a row filter on the table. A partition now counts as published through its ancestors too, which the old test missed.

**Cost.** Such a table goes on logging whole old rows.

**Test.** `HarmTest.anIdentityOnWhichARowFilterReliesStays`, which failed before.
