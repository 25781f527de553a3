package tidemark.session.queries;

import java.util.Locale;
import tidemark.results.Source;

/** Where a statement was answered, nearest first. */
public enum Place {
  NODE,
  SITE,
  STANDBY,
  HOME,
  POSTGRES;

  static final Place[] ALL = values();

  public static Place of(Source source) {
    return switch (source) {
      case NODE -> NODE;
      case SITE -> SITE;
      case HOME -> HOME;
    };
  }

  /** From a value of {@code tidemark.source}. */
  public static Place named(String source) {
    return switch (source) {
      case "node" -> NODE;
      case "site" -> SITE;
      case "standby" -> STANDBY;
      case "home" -> HOME;
      default -> POSTGRES;
    };
  }

  public boolean isLocal() {
    return this == NODE || this == SITE || this == STANDBY;
  }

  @SuppressWarnings("EnumOrdinal") // It indexes counts, and the protocol version covers the order.
  int index() {
    return ordinal();
  }

  String label() {
    return name().toLowerCase(Locale.ROOT);
  }
}
