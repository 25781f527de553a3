package tidemark.postgres.connect;

import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tidemark.core.Reign;
import tidemark.postgres.connect.PostgresUrl.Host;
import tidemark.postgres.connect.PrimaryChoice.Past;

/**
 * What a URL's {@link PrimaryChoice} knows of the past, as text. Each line has a host, its system's
 * id, its timeline with any adoption, and the host that has replaced it if one has. One that was
 * only set aside names itself there.
 */
public record Failovers(PostgresUrl url) {

  private static final Pattern LINE =
      Pattern.compile("(\\S+) (-?\\d{1,19}) (\\d{1,10})(?:@(\\d{1,18}))?(?: (\\S+))?");

  public String text() {
    return url.primaryChoice().pasts().entrySet().stream()
        .map(each -> line(each.getKey(), each.getValue()))
        .sorted()
        .collect(Collectors.joining());
  }

  /** Takes in a text of any age, which counts only if it shows a later reign than all known. */
  public void add(String text) {
    Map<Host, Past> pasts = parse(text);
    if (url.hosts().size() > 1 && pasts != null && url.primaryChoice().isOutdatedBy(pasts)) {
      url.primaryChoice().learn(pasts);
    }
  }

  /** Null if it is damaged. */
  @Nullable Map<Host, Past> parse(String text) {
    Map<Host, Past> pasts = new HashMap<>();
    for (String each : text.lines().toList()) {
      Matcher line = LINE.matcher(each);
      if (!line.matches()) {
        return null;
      }
      long adoption = line.group(4) == null ? 0 : Long.parseLong(line.group(4));
      Reign reign =
          new Reign(Long.parseLong(line.group(2)), Long.parseLong(line.group(3)), adoption);
      Past past = new Past(reign, url.listed(line.group(5)).orElse(null));
      url.listed(line.group(1)).ifPresent(host -> pasts.put(host, past));
    }
    return pasts;
  }

  private static String line(Host host, Past past) {
    String successor = past.successor() == null ? "" : " " + past.successor();
    Reign reign = past.reign();
    String adoption = reign.adoption() == 0 ? "" : "@" + reign.adoption();
    return "%s %s %s%s%s\n".formatted(host, reign.system(), reign.timeline(), adoption, successor);
  }
}
