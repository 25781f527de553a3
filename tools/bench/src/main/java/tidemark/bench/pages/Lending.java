package tidemark.bench.pages;

/** How long a pool lends a connection. */
public enum Lending {
  REQUEST,
  STATEMENT
}
