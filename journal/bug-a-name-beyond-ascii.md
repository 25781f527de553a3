# An application's name beyond ASCII was not PostgreSQL's

**Found by** a tester of the latest fixes.

**How it showed.** A client that logged in as the application `é` was `?` to `SHOW` and to triggers. PostgreSQL 15 makes that `??`, and later ones `\xc3\xa9`.

**Cause.** The site keeps the name out of the shared login and cleans it itself, with one question mark for each character.

**Fix.** It now goes by bytes, and by the server's version. It cuts the result at 63 bytes, as the `SET` that restores it would. PostgreSQL cuts before it escapes, so a name that grows beyond that is shorter here.

**Test.** `LoginStateTest.anApplicationsNameIsEscapedAsPostgresDoesIt`.
