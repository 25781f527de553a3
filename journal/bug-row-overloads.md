# A site ran the built-in to_jsonb where the database had its own

**Found by** a tester of the sites' queries.

**How it showed.** With a function `to_jsonb(users)` that leaves out the password, a site gave the whole row.

**Cause.** Extensions overload many built-in names for types of their own, so home did not list routines on "foreign"
types among those that could take a call over. It counted the rows of tables, and arrays of enums and domains, as
foreign. Sites do compute on those.

**Fix.** Functions on rows count, and so do functions, operators and casts on those arrays. An operator with one foreign
side counts if its other side is `varchar`, an enum, a domain or an array of one. PostgreSQL has no operator for exactly
those types, so beside a literal it would choose the user's.

A default operator class for one of those types changes `ORDER BY` and `GROUP BY` with no word in the query. We found
that while looking for more of this kind, and a database that has one now has no query run in a site.

We did not count every operator with one foreign side. `hstore - text` would then take all subtraction out of the sites.

**Cost.** Queries that use such a name or operator are left to kept answers, or passed through.

**Test.** `ProofTest`, under "What sites could take for something built in".
