package tidemark.cli;

import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;

/** The names of nodes and sites, which also serve as file names and in certificates. */
public final class NodeNames implements ITypeConverter<String> {
  private static final int MAX_LENGTH = 63;
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,62}");

  @Override
  public String convert(String text) {
    return check(text);
  }

  /** A name for a cache that the certificate of its site covers. */
  static String ofAddress(String site, String host, int port) {
    String address = host.replaceAll("[^A-Za-z0-9]", "-") + "-" + port;
    String name = site + "." + address;
    // A scheduler's host names are long, and differ at their start.
    return name.length() <= MAX_LENGTH
        ? name
        : name.substring(0, Math.max(site.length() + 1, MAX_LENGTH - 9))
            + "-%08x".formatted(address.hashCode());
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
