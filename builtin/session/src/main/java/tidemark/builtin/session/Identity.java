package tidemark.builtin.session;

/** Who a session belongs to, and the number by which its client knows it. */
public record Identity(String user, boolean mayWrite, int processId) {
  /** The name of the one database. */
  public static final String DATABASE = "tidemark";
}
