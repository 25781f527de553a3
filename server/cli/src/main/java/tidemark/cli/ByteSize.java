package tidemark.cli;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads sizes such as {@code 512m} and {@code 2g}. */
public final class ByteSize implements ITypeConverter<Long> {
  public static final long MIB = 1 << 20;

  private static final Pattern SIZE =
      Pattern.compile("(\\d{1,15}(?:\\.\\d+)?)(?:([kmgt])(?:i?b)?)?");

  @Override
  public Long convert(String text) {
    Matcher size = SIZE.matcher(text.toLowerCase(Locale.ROOT));
    if (!size.matches()) {
      throw new TypeConversionException("'" + text + "' is not a size such as 512m or 2g");
    }
    int shift = size.group(2) == null ? 0 : 10 * ("kmgt".indexOf(size.group(2)) + 1);
    double bytes = Double.parseDouble(size.group(1)) * (1L << shift);
    if (bytes < MIB || bytes > (double) (1L << 42)) {
      throw new TypeConversionException("'" + text + "' is not between 1m and 4t");
    }
    return (long) bytes;
  }
}
