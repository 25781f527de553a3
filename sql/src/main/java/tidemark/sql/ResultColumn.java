package tidemark.sql;

import tidemark.core.SqlType;

/** A column of a statement's result. */
public record ResultColumn(String name, SqlType type) {}
