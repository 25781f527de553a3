package tidemark.postgres.catalog;

import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import tidemark.postgres.catalog.ServerCatalog.Relation;
import tidemark.postgres.catalog.ServerCatalog.Role;
import tidemark.postgres.catalog.ServerCatalog.Schema;
import tidemark.sql.catalog.Definitions;

/**
 * What one role may do. It is worked out from the catalog's rows, because functions such as {@code
 * has_table_privilege} answer from a cache that can trail the snapshot.
 */
public final class Rights {
  private static final long READ_ALL_DATA = 6181;

  private final Set<Long> held = new HashSet<>(Set.of(ServerCatalog.PUBLIC));
  private final Set<String> mayBecome = new HashSet<>();
  private final long id;
  private final boolean isSuperuser;
  private final boolean bypassesPolicies;

  Rights(ServerCatalog server, long role) {
    id = role;
    Role own = server.roles().get(role);
    isSuperuser = own != null && own.isSuperuser();
    bypassesPolicies = isSuperuser || (own != null && own.bypassesPolicies());
    hold(server, role);
    become(server, role);
  }

  private void become(ServerCatalog server, long oid) {
    Role role = server.roles().get(oid);
    if (role != null && mayBecome.add(role.name())) {
      role.becomes().forEach(next -> become(server, next));
    }
  }

  private void hold(ServerCatalog server, long oid) {
    Role role = server.roles().get(oid);
    if (role != null && held.add(oid)) {
      role.inherits().forEach(inherited -> hold(server, inherited));
    }
  }

  public boolean mayRead(Relation table) {
    return readsAll() || !Collections.disjoint(table.readers(), held);
  }

  public boolean mayUse(Schema schema) {
    return readsAll() || !Collections.disjoint(schema.users(), held);
  }

  public boolean actsAs(long owner) {
    return isSuperuser || held.contains(owner);
  }

  /** Whether no policy hides a row of the table. */
  boolean seesAllRows(Relation table) {
    return !table.hasRowSecurity()
        || bypassesPolicies
        || (actsAs(table.owner()) && !table.forcesRowSecurity());
  }

  Definitions.Role forSites() {
    return new Definitions.Role(id, held, readsAll(), bypassesPolicies, mayBecome);
  }

  private boolean readsAll() {
    return isSuperuser || held.contains(READ_ALL_DATA);
  }
}
