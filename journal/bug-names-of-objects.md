# Kept answers outlived the renaming of a table that a regclass named

**Found by** a tester of the sites' queries, who also saw `typacl` stay after a grant on a composite type.

**How it showed.** `SELECT rel FROM audit`, of a `regclass` column, went on showing a table's old name.

**Cause.** Only the word `regclass` in a text made its answer depend on the catalog. A column, a domain, an array, a
parameter or a function's result can have that type without the word. For `typacl`, none of home's tripwires
trips at a grant on a composite type.

**Fix.** `regclass` and its kin, and `aclitem`, are no longer plain types, nor is anything made of them. An answer that may read such a
column, or that calls a function which takes or gives one, is not kept. A cast that names the type is kept as before,
until any relation changes. `regconfig` and `regdictionary` stay plain, since a change to what they name ends all answers.
No answer that may show `typacl` is kept. We first added it to the hash of the large catalogs, which did nothing, as that
is read only after a tripwire. Hashing it at every seal would scan `pg_type` each time.

That first fix passed a plain `regclass` column through too, which it need not: the tripwire on relations trips at any
renaming. So such a column, or an array of it, now counts as reading the catalog, as the cast does.

**Cost.** Queries of the other such columns go to PostgreSQL each time.

**Test.** `LooseNamesTest.noAnswerOutlivesAChange`.
