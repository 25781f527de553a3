# A custom setting became empty where it should have been reset

## How it showed

Testers of sessions and of rights gave a custom setting a default in `postgresql.conf`. After `SET LOCAL`, `RESET`, `ROLLBACK` or
`DISCARD ALL`, the session had `''` for good, and its writes stored that. After pgvector's `SET LOCAL hnsw.ef_search`, the next statement failed with
`cannot restore the session's settings`.

## The cause

PostgreSQL cannot list custom settings, so a login's profile has only those that the catalog names. The site took any other to have no
default, wrote `''` for it, and the pool then set that value. A library that is loaded later can define such a name, and refuse `''`.

## The fix

A session's settings now have a mark, `Profile.AS_RESET`, for a name that is known and has whatever a reset gives. The pool restores it with `RESET`,
and the site leaves reads of it to PostgreSQL. When the pool reads back `''`, it tries a reset in a transaction that it rolls back. If that gives `''`
too, it keeps the mark and not the value.

## What it costs

A read that needs such a setting is passed through, until the session sets it again. Reading back an empty setting takes one more round trip inside the
home site.

## Tests

In `CarriedStateTest`: `aCustomSettingReturnsToTheServersDefault` and `aLibrarysSettingReturnsToItsDefault`.
