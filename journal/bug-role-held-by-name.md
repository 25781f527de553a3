# A session got the rights of any role that later had its role's name

**Found by** a tester of rights.

**How it showed.** A session ran `SET ROLE acme`. The role was dropped and made again, or another was renamed to `acme`. The session then read, in the site, a table that only the new role could read, and of which its login was no member.

**Cause.** PostgreSQL holds a session's role by its id, and only shows the name. The site held the name, and looked it up in each new catalog.

**Fix.** The catalog now has each role's id, and a session has the id of its `current_user` among its settings. The site gives a verdict, or keeps an answer, only while the catalog's role of that name has that id, and otherwise
passes the statement through. The check is made once for each query, role and catalog.

Options that we weighed:

| Option | Outcome |
|---|---|
| Require only that the login may still become the role | It stops the gain of rights, but not two tenants' roles that swap names, when the login is a member of both. |
| Work the id out from the sets of rights that the catalog already had | It is possible, as the role with the smallest set that holds an id is that id's own, but it hides a plain fact in a puzzle. |
| End every session whose role is renamed | The watch on roles takes up to 400 ms, and the catalog can reach a site sooner. |

**Cost.** The definitions in a catalog have a new form, so a mirror reads them again as it starts. After its role is renamed, a session's reads are passed through until it sets a role again.

**Test.** `TenantsTest.aSessionGetsNoRightsOfAnotherRoleThatTakesItsRolesName`, which got the other role's row before the fix.

## In the pool

The pool restored a role by its name too, so after two roles had swapped names, a session wrote as the other. It now reads the id back with the role. To restore it, it asks for the name that the id has now, sets that, and
checks the id of `current_user`. That costs one more round trip inside the home site whenever a session's role is restored. If the role is gone, or the login may no longer take it, the session ends with `28000`. Before, each of its
statements failed, `RESET ROLE` among them. A session also ends if it started in a role, by `ALTER ROLE ... SET role`, whose name has passed to another: no new connection would reset to it. `CarriedStateTest` has `aSessionKeepsItsRoleWhenRolesSwapNames` and `aSessionEndsWhenItsRoleHasBeenMadeAnew`.
