# Six kinds of overwriting passed the second look

**Seen.** A tester who had not written [the check](lost-updates.md) put some 70 pairs of a stale read and a write to a site 200 ms from home. These committed over home's commit in each try.

| Pair | Cause | Now |
|---|---|---|
| `SELECT name, sum(total) ... GROUP BY name`, and a write of `total` | With no key in the result, the computed values of all rows were compared as one set. A value that another row had already was no change. | Such rows are paired by the columns that they show, and repeats count. |
| `SELECT id ... ORDER BY place`, and a write of `place` | Answers were compared in any order. | In a sorted result, rows that change places tell of the columns that it lacks. |
| `INSERT INTO log VALUES (save(1, 5))` | Calls were sought only in statements that are not mutations. | They are sought in all. |
| A deleted row that `INSERT ... SELECT` or `COPY` brings back, or whose key is `numeric` | A key that the site could not read was taken for one that is left to PostgreSQL. The row's other old values also had to match the new ones. | An insert counts unless its key is left out, is `DEFAULT`, or comes from a short list of functions such as `nextval`. |
| `updated_at = CASE ... END`, as in Django's `bulk_update`, or from a joined row | A stamp that was no plain value was taken for the present time. | The earliest branch counts, and a joined row's value overwrites. |
| A generated column, and a write of its source | The two have different names. | A generated column stands for every column that the result lacks. |

One failure was needless: when over 256 rows of a result had changed, all its rows were taken for stale. The changes of each kind are now merged, and keep their keys.

**Why no test saw it.** The simulator's reads all show their key, and its writes all give theirs. Each story of the list had one hard part, on a plain read or a plain write.

**Ties.** PostgreSQL may order ties otherwise than the site, with no commit in between. So if the order leaves ties, a move in PostgreSQL's answer decides nothing, and the site's own second answer does.

**Cost.** A mutation that calls a volatile function of the user's now counts for every table that its transaction has written, as a `SELECT` of that function did already. It fails only after a read that was stale.

**What held.** In 907 transactions, sent in four ways while nodes were paused, killed and cut off and the log was stalled, none was lost or applied twice.

**Left.** A result of over 512 KB is looked at by the site alone. One such transaction failed after 2 s while another table was being altered, probably because that look needs the same catalog as the read.
A stamp from `excluded`, or from an expression, was still taken for a later time. A first fix let any lone value pass, and anything that named a clock.
An expression that names its column and discards it, such as `total * 0 + 1`, passed for an increment, until `Increments` became a list of proved forms.

A transaction that calls a function after a stale read also gets a needless `40001` if anyone makes a function meanwhile, since home then gives no verdict. The test met that by chance, and now plays those stories first.

## A second tester

These still committed, and each is now a story that failed first.

| Form | Fix |
|---|---|
| A stamp of `NULL`, with a cast that the site cannot follow, or in `coalesce(old, now())` | Only a later time that the site has decoded, a clock with no time beside it, a default, or what builds on the column passes. `excluded` is looked up among the inserted values. |
| A stamp that was read only inside an expression | A newer value that is not known counts as later. |
| An order inside a view or a function | Such a result counts as sorted. |
| A deleted row that is brought back through a view, a partition or a block | These count as inserts into any table. |

An insert also counts if the read named only a part of the key, which has no story of its own. A stamp that the site cannot decode can now fail needlessly.

**What was left** was a row that is brought back though its table has no key, the read names no column of that, or the insert leaves one to a constant default, and whatever a trigger or a cascade overwrites.
Both [needed more in the site's catalog](lost-updates.md#triggers-cascades-and-defaults). Nineteen new stories committed before that, in each of five ways of sending them. Their siblings were a function in a default or a view,
a partition's own trigger, a row that was read through `max()` or `array_agg()`, and a stamp of `least(now(), to_timestamp(1))`.

## Three that came from guesses

The simulator found the first, and reading found the others.

- The check shared its list of harmless calls with the guess of what only reads, which takes a user's function with a built-in's name, such as `reverse`, for the built-in. Home proves that guess, but nobody proved this one.
- It also took a `STABLE` function for harmless, though that may call a volatile one.
- An insert through a view was narrowed by the tables that home had named for an earlier write.
