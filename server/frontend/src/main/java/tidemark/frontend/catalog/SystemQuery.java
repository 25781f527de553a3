package tidemark.frontend.catalog;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;
import tidemark.sql.ResultColumn;
import tidemark.sql.SessionFunctions;
import tidemark.sql.catalog.Catalog;

/** A query of PostgreSQL's system catalogs, which the node answers from its own catalog. */
public interface SystemQuery {
  List<SqlType> parameterTypes();

  List<ResultColumn> columns();

  List<@Nullable Object[]> rows(
      Catalog catalog,
      @Nullable Object[] arguments,
      SessionFunctions session,
      List<String> settingNames);
}
