package tidemark.cli;

import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;
import tidemark.postgres.catalog.TableFilter;

/** The flags that choose which of PostgreSQL's tables are mirrored. */
public final class TableOptions {
  @Option(
      names = "--include",
      paramLabel = "TABLE",
      split = ",",
      converter = Unquoted.class,
      description =
          "Mirror only these of PostgreSQL's tables, as in hotels,sales.*. Default: all that can be.")
  private List<String> included = List.of();

  @Option(
      names = "--exclude",
      paramLabel = "TABLE",
      split = ",",
      converter = Unquoted.class,
      description = "Mirror none of these. Their reads go to PostgreSQL.")
  private List<String> excluded = List.of();

  public TableFilter filter() {
    return new TableFilter(named(included), named(excluded));
  }

  /** The same choice, for another command. */
  public List<String> flags() {
    return Stream.concat(
            named(included).stream().map(table -> "--include=" + table),
            excluded.stream().map(table -> "--exclude=" + table))
        .toList();
  }

  private static List<String> named(List<String> tables) {
    return tables.stream().filter(table -> !table.isBlank()).toList();
  }

  /** A name in quotes, several in one, or one with a stray mark would match nothing. */
  static final class Unquoted implements ITypeConverter<String> {
    @Override
    public String convert(String table) {
      if (table.contains("\"") || table.contains("'")) {
        throw new TypeConversionException(
            "write %s without quotes, and with its capitals".formatted(table));
      }
      if (!table.strip().matches("[\\p{L}\\p{M}\\p{N}_$.*-]*")) {
        throw new TypeConversionException(
            "put commas between names, and * for any text or odd character: " + table);
      }
      return table;
    }
  }
}
