# A superuser's `postgres setup` handed over every role's verifier

A reading of the manual for known bugs found it. Whenever a superuser ran `postgres setup` for a publication that another role owned, it made the function that shows that role the
SCRAM verifiers of all ordinary roles. Home's role is often the application's own, and a superuser has other reasons to run `setup`, such as a table's replica identity.

The function was meant as a choice, but running as a superuser was the only way to state it. It now takes `--scram-verifiers`, which fails unless the URL is a superuser's. A function that is
there already stays, and the changelog says how to drop it.

`RoleReaderTest` checks that a superuser's plain `setup` shows no verifier.
