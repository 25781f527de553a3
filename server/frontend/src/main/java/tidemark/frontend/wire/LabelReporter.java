package tidemark.frontend.wire;

import java.nio.charset.StandardCharsets;
import tidemark.frontend.session.Parameters;

/** Sends a ParameterStatus for each of an answer's labels that the client has not been told. */
public class LabelReporter {
  private static final byte[] SNAPSHOT = cString(Parameters.SNAPSHOT);
  private static final byte[] TOKEN = cString(Parameters.TOKEN);

  private long snapshot = Long.MIN_VALUE;
  private long token = Long.MIN_VALUE;
  private String source = "";

  /** A negative snapshot stands for none. */
  public final void reportLabels(long newSnapshot, long newToken, String newSource, Output out) {
    if (snapshot != newSnapshot) {
      snapshot = newSnapshot;
      out.begin('S').raw(SNAPSHOT);
      (snapshot < 0 ? out : out.timestamp(snapshot)).int8(0).end();
    }
    if (token != newToken) {
      token = newToken;
      out.begin('S').raw(TOKEN).timestamp(token).int8(0).end();
    }
    if (!source.equals(newSource)) {
      source = newSource;
      out.parameterStatus(Parameters.SOURCE, source);
    }
  }

  private static byte[] cString(String text) {
    return (text + '\0').getBytes(StandardCharsets.UTF_8);
  }
}
