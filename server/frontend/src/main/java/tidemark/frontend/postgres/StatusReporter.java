package tidemark.frontend.postgres;

import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import tidemark.frontend.session.Parameters;
import tidemark.frontend.session.Setting;
import tidemark.frontend.session.Settings;
import tidemark.frontend.wire.Output;
import tidemark.results.Source;

/** Sends a ParameterStatus for each reported parameter whose value the client has not been told. */
final class StatusReporter {
  private static final byte[] SNAPSHOT = cString(Parameters.SNAPSHOT);
  private static final byte[] TOKEN = cString(Parameters.TOKEN);

  private final Parameters parameters;
  private long snapshot = -1;
  private long token = -1;
  private @Nullable Source source;
  private @Nullable Settings settings;

  StatusReporter(Parameters parameters) {
    this.parameters = parameters;
  }

  void reportChanges(Output out) {
    if (snapshot != parameters.snapshot()) {
      snapshot = parameters.snapshot();
      reportTimestamp(SNAPSHOT, snapshot, out);
    }
    if (token != parameters.token()) {
      token = parameters.token();
      reportTimestamp(TOKEN, token, out);
    }
    if (source != parameters.source()) {
      source = parameters.source();
      out.parameterStatus(Parameters.SOURCE, Parameters.nameOf(source));
    }
    Settings current = parameters.settings();
    if (!current.equals(settings)) {
      for (Setting setting : Setting.values()) {
        String value = current.get(setting);
        if (setting.isReported() && (settings == null || !value.equals(settings.get(setting)))) {
          out.parameterStatus(setting.sqlName(), value);
        }
      }
      settings = current;
    }
  }

  private static void reportTimestamp(byte[] name, long ts, Output out) {
    out.begin('S').raw(name).timestamp(ts).int8(0).end();
  }

  private static byte[] cString(String text) {
    return (text + '\0').getBytes(StandardCharsets.UTF_8);
  }
}
