# Setting a password to what it already was refused logins, and ends sessions

A tester of clients applied `ALTER ROLE ... PASSWORD` again, as tools for configuration do, with SCRAM at the cache. One of 15 logins in the next second got `28P01`,
and every open session of the role ended.

PostgreSQL draws a new salt each time. A client's proof then passed against the cache's old verifier, and yielded keys that PostgreSQL refused. The cache
asked for the password only after a proof that had failed. It now does so after such a refusal too, and `NewSaltTest.aPasswordThatIsSetAgainIsNeverRefused` shows it.

The open sessions cannot be saved. The point of SCRAM is that the cache never learns the password. Keys made with one salt say nothing of a verifier with another, so
neither home nor PostgreSQL can tell this from a new password, which must end them. The protocol has no way to ask an open session for a new proof. Setting the
verifier itself again, and not the password, keeps the salt and ends nothing. `NewSaltTest.aPasswordThatIsSetAgainEndsNoSession` is expected to fail.
