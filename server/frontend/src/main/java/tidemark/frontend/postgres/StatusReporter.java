package tidemark.frontend.postgres;

import org.jspecify.annotations.Nullable;
import tidemark.frontend.session.Parameters;
import tidemark.frontend.session.Setting;
import tidemark.frontend.session.Settings;
import tidemark.frontend.wire.LabelReporter;
import tidemark.frontend.wire.Output;

/** Sends a ParameterStatus for each reported parameter whose value the client has not been told. */
final class StatusReporter extends LabelReporter {
  private final Parameters parameters;
  private @Nullable Settings settings;

  StatusReporter(Parameters parameters) {
    this.parameters = parameters;
  }

  void reportChanges(Output out) {
    reportLabels(
        parameters.snapshot(), parameters.token(), Parameters.nameOf(parameters.source()), out);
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
}
