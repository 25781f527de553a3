package tidemark.sql;

/** The plans of one catalog. It is bounded, and safe for any thread. */
@SuppressWarnings("DoNotCallSuggester")
public final class Plans {
  private final Catalog catalog;

  public Plans(Catalog catalog) {
    this.catalog = catalog;
  }

  public Catalog catalog() {
    return catalog;
  }

  /** The plan of a shape, the same object for as long as it stays cached. */
  public Plan plan(Shape shape) {
    throw new UnsupportedOperationException();
  }
}
