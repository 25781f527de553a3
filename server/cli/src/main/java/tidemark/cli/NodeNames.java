package tidemark.cli;

import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;

/** The names of nodes and sites, which also serve as file names and in certificates. */
public final class NodeNames implements ITypeConverter<String> {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,62}");

  @Override
  public String convert(String text) {
    return check(text);
  }

  public static String check(String name) {
    if (!NAME.matcher(name).matches()) {
      throw new UserError(
          "'%s' is not a name: use up to 63 letters, digits, '-', '_' and '.', starting with a letter or digit",
          name);
    }
    return name;
  }
}
