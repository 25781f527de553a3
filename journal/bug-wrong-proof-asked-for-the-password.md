# A wrong SCRAM proof led to a request for the password

It was known from [the design](managed-services.md).

**How it showed.** A client with a wrong password, perhaps another system's, was asked for it in clear, and home sent it on. One that demands channel binding gave an error of its own in place of `28P01`.

**Cause.** A cache's verifier can be a second old, so a failed proof might have been of a new password.

**Fix.** After a failed proof the cache fetches the role's verifier afresh. If that is the one which it offered, the client gets `28P01`.

If the verifier has just been replaced, the proof says nothing either way, and the cache still asks for the password. libpq takes no second exchange, so the other choices were to refuse a right password, or to fetch the verifier
before every login, which no login could then do inside its site.

**Cost.** PostgreSQL no longer sees these wrong passwords, so its log and an extension that counts them do not either. The cache logs them.

**Tests.** `StrictLoginsTest.aWrongPasswordIsNotAskedForInClear`. `aChangedPasswordReplacesTheOldOne` and `NewSaltTest` hold the other side.
