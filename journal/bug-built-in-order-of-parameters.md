# The built-in database divided integers where PostgreSQL divides numerics

**Found by** the author of [the same fix for sites](bug-order-of-parameters.md), who left it open.

**How it showed.** In `WHERE id / $1 IN (SELECT $1::numeric)` PostgreSQL makes `$1` a numeric, and the built-in database made it an integer.

**Cause.** A parameter takes the type of its first use, and Tidemark binds five parts of a query in another order than PostgreSQL. A site notices when the order matters, and passes the query through. The built-in database had that check turned off, having nowhere to pass a query.

**Fix.** The check is always on, and the built-in database refuses such a query with `42P08`. Two kinds of integer, or `text` and `varchar`, are still accepted, since a key that is `integer` in one table and `bigint` in another is common, and either choice gives the same value.

**A wrong turn.** We first turned the check on as it was. It erred wide, which had cost sites only a round trip. Within minutes a tester had seven ordinary queries that PostgreSQL and the last release answered and we refused, such as two queries of `WITH` that use `$1` and `$1 - interval '1 day'`. One even overflowed, as its `bigint` was cast down. Now a type counts as settled once the whole construct around it has been bound, a query of `WITH` hands its types to those after it, and rows matter only if the left one has a parameter.

**Cost.** A query whose types we happened to get right can still be refused, as when `FROM` names two such queries of `WITH` in the opposite order. Declaring the parameter's type always avoids it.

**Test.** `PlanTest.aParameterWhoseTypeDependsOnTheOrderOfItsUsesIsRefused`, with a case for each of the five parts. All were planned without complaint before. `parameterTypesAreInferred` has the queries that must not be refused.
