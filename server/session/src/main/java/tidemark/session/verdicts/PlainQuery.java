package tidemark.session.verdicts;

import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlType;
import tidemark.sql.ResultColumn;
import tidemark.sql.Shape;
import tidemark.sql.plan.Query;
import tidemark.sql.plan.Served;

/**
 * All that {@code Repeats} needs of a query that depends only on its values and its tables. It is
 * flat, and sessions share it, so that it stays in the processor's cache.
 *
 * @param query its plan, in front of PostgreSQL
 * @param served checks each value, in PostgreSQL's place
 * @param tables the ids of the primary indexes of its tables; null if they are not known
 */
public record PlainQuery(
    Shape shape,
    long catalogVersion,
    List<SqlType> parameterTypes,
    List<ResultColumn> columns,
    ZoneId zone,
    String zoneName,
    @Nullable Query query,
    @Nullable Served served,
    @Nullable List<Integer> tables) {}
