package tidemark.sql.plan;

import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import tidemark.core.Comparisons;
import tidemark.sql.Limits;
import tidemark.sql.Names;

/**
 * A session in front of PostgreSQL, as far as it bears on what a query gives.
 *
 * @param role its {@code current_user}
 * @param settings by their names in lower case, as {@code SHOW} gives them. One that is missing is
 *     at PostgreSQL's built-in default.
 */
public record Viewer(String role, Map<String, String> settings) {
  private static final Pattern PATH_ITEM = Pattern.compile("\"((?:[^\"]|\"\")*+)\"|([^\\s,]+)");

  public String setting(String name, String builtIn) {
    return settings.getOrDefault(name, builtIn);
  }

  /** The names in its search path, whether or not there are such schemas. */
  public List<String> searchPath() {
    return PATH_ITEM
        .matcher(setting("search_path", "\"$user\", public"))
        .results()
        .map(
            item ->
                item.group(1) != null
                    ? item.group(1).replace("\"\"", "\"")
                    : Comparisons.lower(item.group(2)))
        .map(name -> name.equals("$user") ? role : Names.truncate(name, Limits.NAME_BYTES))
        .toList();
  }
}
