# How rows, keys and values are encoded

These choices were reasoned, not measured against alternatives.

## Rows describe themselves

A row is its values one after another, each led by a tag that gives its kind and usually its length.
The alternative was a layout fixed by the schema, with a null bitmap and offsets. It reaches a column
without walking to it, but every holder of a row would need the schema version that wrote it: the
log, held pages, results and parameters. With tags, `ADD COLUMN` rewrites nothing (old rows are
short), and one codec serves them all. Integers below 128 and the lengths of short strings fit in the
tag, so small rows are no larger than fixed fields would be. Skipping a value is one table look-up.

## Keys hold equality, rows hold spelling

`7.1` and `7.10` are equal and print differently, as are `0` and `-0`. Keys encode them alike, or a
unique index would admit both and a range would miss one. Rows keep them apart, and an update from
one to the other counts as a change, since a cached result shows it. All integer types share one
encoding, so a `bigint` parameter probes an `integer` key with no cast.

## Where Java's answer is not PostgreSQL's

| case | Java | PostgreSQL |
|---|---|---|
| The double nearest 1e23 | `1.0E23`, exactly halfway to the next double | `9.999999999999999e+22` |
| The least double | `4.9E-324` | `5e-324` |
| A local time that occurs twice | the earlier instant | the later |
| The zone `GMT+2` | two hours east | two hours west |
| String order | by UTF-16 unit | by code point |
| Scale of a quotient | the caller's choice | about 16 digits, judged in base 10,000 |

## What was left out

`BigDecimal` has no NaN or infinity, and a wrapper around every numeric seemed too much for them, so
they are refused with `0A000`. So are the inputs `now` and `today`, which would freeze one moment
into a cached result. Month names were left out at first, and added when they proved to be the only
other thing in a set of CSV files that PostgreSQL loaded and Tidemark did not.

## Numerics are smaller than PostgreSQL's

They first had PostgreSQL's range, in which the eight bytes of `1e131071` make a number of 54 KB. The
frontend guarded against that by comparing decoded and sent sizes, but it saw only parameters and
`COPY` rows, and an array only once all of it was decoded. Literals, casts from text and products
went past it. The options, reasoned and not measured:

| Option | |
|---|---|
| Carry a budget to every place that makes a numeric | Many places, and one that is missed reopens the gap |
| Keep the exponent unexpanded | All other code relies on a scale that is not negative, and one addition expands it anyway |
| Narrow the range in `Arithmetic.checked` | Chosen: text, binary and arithmetic all end there |

The range is 400 digits before the point and 1,000 after: room for any double, and for the longest
scale that division gives. The frontend's check stays, since `1e399` still grows thirtyfold.
