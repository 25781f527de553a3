# A setting that names an object broke its session for good

**Found by** a tester of the gateways, and its second form by a tester of the clients.

**How it showed.** A session ran `SET ROLE tenant; SET default_text_search_config = 'tenant.words'`. After a change of connection, every statement got `42501 cannot restore the session's settings`, and so did the `RESET` that would have mended it. If the configuration was dropped, it was the same with `22023`.

**Cause.** The pool sets everything with the login's rights and takes the role last, because a role may take rights away. Four settings look up an object as they are set, and there the role may be what gives the right.

**Fix.** Those four are tried as the login, and then under the role. If both fail, the session ends with `28000`, so that its pool makes a new one. PostgreSQL would have let it go on until it used the setting, but no connection can be given the name of an object that is gone. Resetting it in silence would have given other search results.

**Cost.** One or two more round trips within the home site when such a setting changes on a connection.

**Test.** `CarriedStateTest.aSettingThatNamesAnObjectFollowsItsSessionWhileThatLasts`. Both cases failed before.
