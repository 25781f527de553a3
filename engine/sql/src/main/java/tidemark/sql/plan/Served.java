package tidemark.sql.plan;

import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.core.BinaryFormat;
import tidemark.core.SqlType;
import tidemark.core.TextFormat;
import tidemark.core.opaque.ServerType;
import tidemark.sql.Shape;
import tidemark.sql.exec.ServerText;

/**
 * A query whose plan gives what PostgreSQL would, for one viewer under one catalog. Whatever throws
 * here or while the plan runs, the query is for PostgreSQL to answer.
 */
public final class Served {
  private static final Pattern ISO_DATE_FIRST = Pattern.compile("\\d{4}-\\d\\d-\\d\\d.*");

  private final Shape shape;
  private final Query plan;
  private final List<String> settings;
  private final @Nullable ServerType[] enums;
  private final List<Integer> parameterOids;
  private final boolean readsMonthFirst;
  private final boolean readsOtherBases;

  Served(
      Shape shape,
      Query plan,
      List<String> settings,
      Map<Integer, ServerType> enumParameters,
      boolean readsMonthFirst,
      boolean readsOtherBases) {
    this.shape = shape;
    this.plan = plan;
    this.settings = List.copyOf(settings);
    this.readsMonthFirst = readsMonthFirst;
    this.readsOtherBases = readsOtherBases;
    enums = new ServerType[plan.parameterTypes().size() - settings.size()];
    List<Integer> oids = new ArrayList<>();
    for (int i = 0; i < enums.length; i++) {
      ServerType own = enumParameters.get(i);
      SqlType type = plan.parameterTypes().get(i);
      if (type.standsForMany() && (own == null || type != SqlType.ENUM)) {
        throw Refusal.because("sites cannot read the type of its parameter $" + (i + 1));
      }
      enums[i] = own;
      oids.add(own == null ? type.oid() : own.oid());
    }
    parameterOids = List.copyOf(oids);
  }

  /** What goes in a {@code Call}. */
  public Shape shape() {
    return shape;
  }

  public Query plan() {
    return plan;
  }

  /** The types of the parameters that the client gives. */
  public List<Integer> parameterOids() {
    return parameterOids;
  }

  /** The settings whose values in the session follow the client's arguments, as text. */
  public List<String> settings() {
    return settings;
  }

  /** Reads a client's value for a parameter. */
  public Object parse(
      int index, byte[] bytes, int offset, int length, boolean binary, ZoneId zone) {
    SqlType type = plan.parameterTypes().get(index);
    return binary && type != SqlType.ENUM
        ? BinaryFormat.parse(type, bytes, offset, length)
        : parse(index, TextFormat.utf8(bytes, offset, length), zone);
  }

  /** Reads a client's text for a parameter, or a string that was lifted out of the statement. */
  public Object parse(int index, String text, ZoneId zone) {
    SqlType type = plan.parameterTypes().get(index);
    ServerType enumType = enums[index];
    if (enumType != null) {
      ServerText.Label.position(enumType, text);
    }
    SqlType scalar = type.isArray() ? type.element() : type;
    if (!readsMonthFirst && scalar.isTemporal() && !ISO_DATE_FIRST.matcher(text).matches()) {
      throw Refusal.because(
          "it has a date that does not start with its year, and DateStyle is not MDY");
    }
    if (!readsOtherBases && scalar.isNumber() && hasOtherBase(text)) {
      throw Refusal.because("it has a number in a form that PostgreSQL reads only from version 16");
    }
    return TextFormat.parse(type, text, zone);
  }

  private static boolean hasOtherBase(String number) {
    for (int i = 0; i < number.length(); i++) {
      if (number.charAt(i) > '9' && "_xXoObB".indexOf(number.charAt(i)) >= 0) {
        return true;
      }
    }
    return false;
  }
}
