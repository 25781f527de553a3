# A setting in two spellings showed another tenant's rows

**Found by** a tester of sessions. A tester of rights saw the same fault in start-up options.

**How it showed.** A policy read `current_setting('app.tenantId')`. A connection ran `SET "app.tenantId" = 'a'` and wrote,
and then ran `SET "app.tenantId" = 'b'` and read. The site gave it tenant a's row, while PostgreSQL's own setting was b.

**Cause.** PostgreSQL compares the names of settings without regard to ASCII case, in quotes or not. The site keeps
them in a map by lower-case name, and four places made the keys. The one for `SET` with a dotted name folded as SQL folds a
name, so quotes kept the capital, and the pattern that admits such names took capitals after the first letter. The map then had both
`app.tenantId`, from the site, and `app.tenantid`, read back by the pool, and the policy looked up the second.

Looking at the other three places found two more faults.

- `set_config` and the login folded with Java's `toLowerCase`, which knows Unicode. The Kelvin sign becomes `k`, so the site took two
  settings for one. The test showed it: `SHOW app.kind` gave the other setting's value.
- Start-up options went into a `LinkedHashMap` with `put`, which keeps a repeated name in its *first* place. So
  `-c app.tenant=a -c App.Tenant=c -c app.tenant=b` ended with c. And since home sends settings as start-up parameters of its own, a
  setting named `options` was read by PostgreSQL as more options, while `user` and `database` were dropped in silence. PostgreSQL refuses all three.

**Fix.** Every name is folded by `Comparisons.lower`, which is ASCII only. More to the point, `PostgresSettings` now admits a dotted name
only in lower case. A caller that forgets to fold gets a statement that is passed through, and not a second key. A repeated start-up option moves to
the end, and the three names of the login give `42704`.

**Cost.** None measured or expected.

**Tests.** `TenantsTest.aSettingIsTheSameInAnyCase`, `aQuotedSettingStillKeepsReadsInTheSite`,
`aLetterThatOnlyUnicodeFoldsNamesAnotherSetting`, `theLastStartUpOptionOfANameWins` and
`aStartUpOptionCannotPassForAPartOfTheLogin`. Each failed before the fix.
