# An unreadable users file shut nobody out in front of PostgreSQL

A tester of rights and a tester of the operator's tools each spoiled a node's `users` file. The manual says that the node then closes its clients' connections and admits nobody.
Its `/readyz` did fail, but PostgreSQL's roles stayed connected and still logged in, by SQL and by HTTP.

Only logins of Tidemark's own users were registered with `Users`. Those of roles now are too, and last while the file can be read.

The other way to agree was to stay ready, since the file does not decide about roles. That would make a typing error cheaper. But the rule is released, and a node that
serves on while its metrics and status cannot be read is one that nobody watches. The cost stands: a bad file that is copied everywhere stops every node.

`ManagedServiceTest.anUnreadableUsersFileShutsOutPostgresRolesToo` shows it.
