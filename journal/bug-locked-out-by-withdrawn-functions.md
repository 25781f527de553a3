# A role that may not call `set_config` or `version` was locked out

A tester of rights revoked `set_config` from `PUBLIC`, which keeps a role that may only send queries from choosing its
tenant. Every statement of that role's that was passed through then failed. Without `version()` it could not log in.

The pool runs its own SQL as the session's role. It set its keepalives with `set_config`, and asked `version()` whether the
server runs on Windows.

`SettingSql` now writes `SET` and `RESET`. It falls back on `set_config` only for what `SET` would spell otherwise, such as a search
path with no blank after its comma. The login's query tells Windows by the choices of `dynamic_shared_memory_type`, and says
`CURRENT_CATALOG` for `current_database()`. A role still needs `current_setting`, since nothing else reads a custom setting
that may not exist.

`CleanConnectionsTest.aRoleThatMayNotCallSetConfigOrVersionHasItsSettings` shows it.
