# Temporary objects, and other tables' migrations, took untouched tables out of the sites

**Found by** a tester of the fix for [a catalog that was ahead of its rows](bug-catalog-ahead-of-rows.md), which had caused it.

**How it showed.** Four sessions made and dropped temporary views, or functions, 80 times a second. Only 8 to 17% of an unrelated table's reads stayed in the site. Making and dropping ordinary tables did much the same, once PostgreSQL had changed a plan.

**Cause.** That fix withholds tables by two hashes, which until then had only cost a needless reading when they moved. One counted temporary objects. The other hashed a table's catalog rows in the order in which they came,
which under a sort depends on other tables' rows.

**Fix.** The first leaves out temporary views, functions, operators, types and schemas. The second is a sum.

**Cost.** None.

**Tests.** In `SteadyMigrationsTest`: `anUntouchedTableStaysTheSameUnderAnyPlan`, and the temporary objects in `noLaterDefinitionMeetsEarlierRows`. Both failed before.
