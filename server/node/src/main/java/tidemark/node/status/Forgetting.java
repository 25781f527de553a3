package tidemark.node.status;

/** What came of a request to take a node off the roster. */
public enum Forgetting {
  DONE(200, "%s is forgotten. It will be listed again if it ever reports."),
  UNKNOWN(404, "the cluster has never heard of a node named %s"),
  STILL_REPORTS(409, "%s still reports, and only a node that is missing can be forgotten"),
  IS_A_REPLICA(409, "%s is one of the replicas in --db, which cannot be forgotten"),
  NO_LEADER(503, "no leading home node has answered, so %s may still be listed: try again");

  private final int httpStatus;
  private final String sentence;

  Forgetting(int httpStatus, String sentence) {
    this.httpStatus = httpStatus;
    this.sentence = sentence;
  }

  public int httpStatus() {
    return httpStatus;
  }

  public String about(String node) {
    return sentence.replace("%s", node);
  }
}
