# A token of over 10,000 bytes could not log in

A tester of clients logged in by LDAP with a token of 12,000 bytes. PostgreSQL took it, and a cache answered "invalid length of start-up message".

`Handshake` applied the start-up message's limit to the password too. A password may now have 65,535 bytes, as in PostgreSQL. Home bounds the
passwords that wait for a try at 32 million characters in all, since their number alone no longer bounds their memory.

`RevokedLoginsTest.aLongTokenLogsIn` shows it.
