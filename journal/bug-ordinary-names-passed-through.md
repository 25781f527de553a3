# Ordinary names sent every call of a query to PostgreSQL

**Found by** a tester of our fix for functions that are called as fields.

**How it showed.** No answer was kept with `c.age` once `FROM` had any function, with `s.time` of a `WITH` query, with
`r.age` of a record in PL/pgSQL, or with an alias that starts with `pg_`, as a search library for Rails writes them.

**Cause.** `x.age` calls `age(x)` if `x` is a single value, and we asked only whether the text had such a value anywhere.
Any name that starts with `pg_` was taken for a system view, wherever it stood.

**Fix.** `Mentions` notes which names can stand for a single value: a function's own, the word after its brackets, and a
field of a bracketed value. `CAST` and `trim` in `FROM` give names that the text does not show, so beside them all can.
On a row, only the few functions that take a row count, and a test holds that list against `pg_proc`. Another shows that a
variable in PL/pgSQL has no such fields. A `pg_` name counts as a relation only after a word or a sign that can precede one.

Writing the tests showed two wrong answers that the wide rule had missed. `nextval` was kept in
`FROM customer values, unnest(...) s`, where the alias `values` seemed to end `FROM`, and in `(s).t.nextval`.

**Cost.** None beyond a second look at each name. A query of `pg_type` with a `*` anywhere is still passed through.

**Test.** `LooseNamesTest.whatCanBeFollowedIsStillKept` and `postgresRunsItEachTime`.
