# A setting that was set to its default followed a reload

**Found by** a tester of the clients.

**How it showed.** A custom setting had the default `old` in `postgresql.conf`, and a session set it to `old`. After the file was changed and reloaded, the session had the new value, where PostgreSQL keeps the one that was set.
Our test then found the opposite too: after a `SET` that was rolled back, a session kept the old default for good.

**Cause.** PostgreSQL gives no source for a custom setting, so home judged by the value. One that equalled the profile's default counted as reset. One that the profile lacked counted as set, unless it was empty.

**Fix.** The transaction's own words decide (`Review.wasSet`). A value was set if the session had it before, or if a statement set it and nothing failed or was rolled back, unless something may have reset it. Any other value is compared
with what a reset gives.

**Cost.** One more round trip in the home site, when such a setting is not in the profile and was only set locally or rolled back.

**What is left.** If a routine sets a setting to exactly its default, or one transaction does so and also resets or rolls back, the setting follows the next reload. PostgreSQL shows nothing by which to tell.

**Test.** `CarriedStateTest.aSettingFollowsAReloadUnlessItWasSetEvenToItsDefault`.
