# A pooled connection kept old types, a setting, and another session's constant

I showed each of these on the real system, from leads that came of reading the code. All are in `CleanConnectionsTest`, and failed before.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A new session's function gave 10 for 10.35, after a domain had been made or renamed so as to hide the one that it declares. | A look does not read `pg_type`, and a domain without a constraint leaves no other trace. | A look reads the types that have a name which some routine declares. Reading them all would cost two rows for each table at every look. | `aRoutineHasTheTypeThatItsNameNowStandsFor` |
| The same after two schemas had swapped names, as in a blue and green migration. | The look noticed, but the catalog's hash left out schemas, so the graph counted as unchanged. | The hash has them. | The same |
| A tenant's setting reached the next session, through `EXECUTE format('SELECT ($1).%I', name)`. | A name after a dot can call a function of the row, and a computed one counted only as a relation. | It now reaches every routine that takes one row. Counting it as unread would give each trigger with that idiom a private connection. | `aSettingStaysWithItsSessionWhenAComputedFieldMakesIt` |
| Bob's prepared statement gave Ann's `app.who`, through an `IMMUTABLE` alias of `current_setting` in the language `internal`. | Its value was folded into a plan that sessions share, and the alias counted as code that does nothing. | An alias does what the built-in function with its symbol does. More built-in functions, such as `pg_has_role`, count as reading state. | `aSessionGetsNoValueThatWasFoldedForAnother` |

**Cost.** A change to a schema, a grant on it included, now replaces the connections whose routines declare the user's types.

A computed field of a value that is no row, as in `($1).%I` with a text, can still call a function unseen. Counting every function of one argument would pin the sessions of any application that has one such trigger and one `set_config` of a computed name.
