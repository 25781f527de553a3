package tidemark.bench.pg;

/** A statement that every connection prepares under {@code name}. */
public record Sql(String name, String text) {
  /** Parameters are sent as their {@code toString()}, in PostgreSQL's text format. */
  public Call with(Object... parameters) {
    return new Call(this, parameters);
  }
}
