# Disabling a trigger ended healthy sessions

**Found by** a tester of [the fix that caused it](bug-pool-kept-an-edited-policy.md).

**How it showed.** After a `DISABLE TRIGGER` on any table, sessions whose tokens had expired got `28000`. Those that were older than an `ALTER ROLE SET` of a custom or locked setting got `57P01`.

**Cause.** The command leaves the same trace as an edit by hand. Home closed every connection, even those that it could not make again.

**Fix.** Those stay open, and go only to sessions for which no other can be made. They are closed once a new token comes, or a login shows that a new connection would do. We did not ignore changes of `tgenabled`, since that column is edited by hand too.

**Cost.** A session keeps the old definitions there, as it would in PostgreSQL.

**Still open.** Home cannot tell a new session from a site's repeated check of the same token. So a session that logs in after the edit with an older token, which expires before the role needs a connection, gets the old one.

**Tests.** `disablingATriggerEndsNoSessionThatIsOlderThanItsRolesSettings` in `AlteredBuiltInsTest` and `disablingATriggerEndsNoSessionWhoseTokenHasExpired` in `ManagedServiceTest` failed before. The latter's `aSessionThatIsNewerThanAHandEditObeysItThoughItsOlderTokenExpires` is expected to fail.
