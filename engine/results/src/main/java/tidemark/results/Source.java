package tidemark.results;

/** Where a read was answered, nearest first. */
public enum Source {
  NODE,
  SITE,
  HOME
}
