package tidemark.cli;

import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Refuses a path that no shell has expanded, which would lead into the working directory. */
final class PlainPath implements ITypeConverter<Path> {
  @Override
  public Path convert(String written) {
    if (written.isBlank()) {
      throw new TypeConversionException("the path is empty");
    }
    Path path = Path.of(written);
    if (written.matches("[\"'~].*")) {
      String used =
          Files.exists(path) ? ", and move there what is in " + path.toAbsolutePath() : "";
      throw new TypeConversionException(
          "write %s in full and without quotes%s".formatted(written, used));
    }
    return path;
  }
}
