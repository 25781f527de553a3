# A zero byte in an HTTP request added parameters to home's login

**Found by** a tester of clients, and by a tester of rights.

**How it showed.** `"time_zone": "UTC\u0000app.tenant\u0000globex"` in a `/v1/query` with fixed SQL gave another tenant's rows. The Basic user
`app\0replication\0database` opened a replication connection in the pool.

**Cause.** A start-up message is a list of strings that each end in a zero byte. The SQL port cannot deliver one inside a string, so nothing behind it checked.
JSON and Base64 can. `sql` and string parameters went through a check, but the settings and the Basic pair did not.

**Fix.** Every value of a request now becomes text in one method, `QueryJson.text`, which has the check, and `BasicLogin` refuses a zero byte in the user or the password. The
password matters too, since the site marks SCRAM keys by a leading zero byte in that field.

We looked at the other ways by which a client's text enters a message or statement of ours. A bound parameter of `set_config` goes into the SQL that
is replayed when a transaction leaves the site, but binding already gives `22021` for a zero byte; a test now holds that. Names and strings in
that SQL are quoted by `Sql`. The pool sends settings as hexadecimal. Start-up options could pass for parts of the login, which is in
[its own entry](bug-setting-in-two-spellings.md).

**Cost.** None.

**Tests.** `HttpValuesTest.aZeroByteAddsNoParameterToTheLogin` and `aZeroByteInAUserNameLogsNobodyIn`, which failed before the fix, and
`TenantsTest.aZeroByteInASettingsValueIsRefused`, which did not.
