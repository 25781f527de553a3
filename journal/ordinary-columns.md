# One ordinary column must not take a table out of the site

## The problem

An ORM selects every column. So a stored generated column, a `vector` or a `geography` sent each read of its table home,
even one by primary key, at 150 ms where a hot standby takes one. The same went for `email = $1` on `citext`, for any
operator on ranges, and for JSON paths. Kept answers do not help a read whose values are new each time.

## Which types to carry

| Option | Outcome |
|---|---|
| Carry every type's bytes, and answer only clients that ask for binary | Not built. Most drivers ask for text, and an unknown type's binary output is code that may read anything, so its bytes can change with no write. |
| A list of types by name, or by membership of an extension | Not built. A name is anyone's, and `ALTER EXTENSION` moves members about. |
| A list by the library and symbols of the type's two output functions | Chosen. That is the very code whose result the printer imitates, and it survives any renaming. |

The earlier list went by the output function's symbol alone. PostGIS's text is the hexadecimal of its binary form, and
pgvector prints as `real` does, so neither printer needs arithmetic of its own. Arrays of `box` and of `geometry` are not
separated by commas. `money` is printed only for the locales C and `en_US`. Composite types stay out, since
`ALTER TYPE` changes their values without a write.

## Generated columns

Release 18 streams the stored ones if the publication asks. Computing them in the site would have served 15 to 17 too,
but a stored value need not be what its expression gives today, and the commonest one is `to_tsvector`.

- A write's [imprint](imprints.md) named only the columns that it assigns. An `UPDATE` now counts as changing every generated one,
  or another connection would have read the old value just after the write.
- A generated key would now be possible. It stays refused, because PostgreSQL would reject the application's updates
  from the moment that somebody reset the publication's option.

Virtual ones, the default on 18, are in no stream, but PostgreSQL itself computes them at each read. So a site reads such a table
through a view that adds them. A view has no primary key for `GROUP BY`, and one expression that sites lack would refuse it
whole, so it is used only if the query's words may mean such a column.

## citext

Its `=` is chosen only if the extension's schema is on the search path and the other side has no type. Against `text` or
`varchar`, which is what JDBC sends, or off the path, PostgreSQL silently compares with case. So the binder looks at the
operands before it binds them, and home proves that the type still has just the operators and implicit casts that it came
with. An index on it is kept in the caseless form of [`lower(column)`](expression-indexes.md).

## Ranges and paths

Neither became a type of the executor's, which every switch over types would have had to learn. A range stays in PostgreSQL's
bytes, and a parameter is text that is described with the range's id. Such a parameter may have no other use, since
`$1 = 'x'` elsewhere would compare text where PostgreSQL compares ranges.

A path is read by a parser that knows only the lax mode's forms which cannot fail. Arithmetic, methods, `strict`,
`like_regex` and variables are left to kept answers.

## PostGIS's operators

A routine that only a value of an unknown type can reach never counted against a kept answer. But PostGIS has an implicit
cast from `text`, so its `&&` and `@@` can be reached from anywhere, and they ended all kept text searches. Two things mend
that. A routine now counts only if its schema is on the path or is named. And the operators on bounding boxes are trusted by
their symbols, for the usual case of PostGIS in `public`. Its `<->` is not: it checks that the reference systems agree, and text in GeoJSON
gets its system from a table. So with PostGIS on the path, a search by `pg_trgm`'s distance is still passed through.

## A column that is not even read

The test of virtual columns failed on a table with policies, and so did `SELECT id` there. The query that applies policies is a
`SELECT *`, and its every column counted as read. So one column that sites lack had always cost such a table all its reads.
