package tidemark.forward.link;

/** Why Tidemark answers a request itself. Only after a 502 or a 504 may the request have run. */
public enum Failure {
  MALFORMED(400, "The request is malformed, or the length of its body is ambiguous."),
  NOT_A_PATH(400, "The request's target must be a path. This port leads to one application."),
  SLOW_HEAD(408, "The request's head did not come in time."),
  LONG_TARGET(414, "The request's first line is too long."),
  LONG_HEAD(431, "The request's headers are too long."),
  NO_GATEWAY(503, "The request was not sent: no home node with --app answers."),
  NO_APPLICATION(503, "The request was not sent: home cannot connect to the application."),
  BUSY(503, "The request was not sent: too many are under way."),
  BROKEN_BODY(502, "The request may have run, but the rest of its body was malformed."),
  LOST_GATEWAY(502, "The request may have run: its home node stopped answering."),
  LOST_APPLICATION(502, "The request may have run: the application gave no valid response."),
  STOPPED(502, "The request may have run: a node was stopped before the response came."),
  CLOGGED(502, "The request may have run, but a body was not taken as fast as it came."),
  TIMED_OUT(504, "The request may have run: the application did not respond in time.");

  public final int status;
  public final String message;

  Failure(int status, String message) {
    this.status = status;
    this.message = message;
  }

  public Outcome outcome() {
    return status < 500 ? Outcome.REFUSED : status == 503 ? Outcome.UNSENT : Outcome.UNKNOWN;
  }
}
