package tidemark.sql.plan;

import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteWriter;
import tidemark.core.DifferingZones;
import tidemark.core.Rows;
import tidemark.core.SqlType;
import tidemark.core.TextFormat;
import tidemark.core.opaque.ServerType;
import tidemark.sql.Shape;
import tidemark.sql.exec.NewerForms;
import tidemark.sql.exec.ServerText;

/**
 * A query whose plan gives what PostgreSQL would, for one viewer under one catalog. Whatever throws
 * here or while the plan runs, the query is for PostgreSQL to answer.
 */
public final class Served {
  public static final Pattern ISO_DATE_FIRST = Pattern.compile("\\d{4}-\\d\\d-\\d\\d.*");

  /** A custom setting that it reads, and whether it then takes a missing one as null. */
  public record Setting(String name, boolean mayBeMissing) {}

  private final Shape shape;
  private final Query plan;
  private final Latitude latitude;
  private final List<Integer> tables;
  private final List<Setting> settings;
  private final @Nullable ServerType[] serverTypes;
  private final List<Integer> parameterOids;
  private final boolean hasLooseParameter;
  private final boolean readsMonthFirst;
  private final boolean readsNewerForms;
  private final DifferingZones zones;

  /** For a query that calls only the session's own functions, in which no catalog has a say. */
  public static Served ofSession(Shape shape, Query plan) {
    return new Served(
        shape,
        plan,
        Latitude.NONE,
        List.of(),
        List.of(),
        Map.of(),
        false,
        true,
        true,
        DifferingZones.NONE);
  }

  public Served(
      Shape shape,
      Query plan,
      Latitude latitude,
      List<Integer> tables,
      List<Setting> settings,
      Map<Integer, ServerType> serverTypedParameters,
      boolean hasLooseParameter,
      boolean readsMonthFirst,
      boolean readsNewerForms,
      DifferingZones zones) {
    this.zones = zones;
    this.shape = shape;
    this.plan = plan;
    this.latitude = latitude;
    this.tables = tables;
    this.settings = List.copyOf(settings);
    this.hasLooseParameter = hasLooseParameter;
    this.readsMonthFirst = readsMonthFirst;
    this.readsNewerForms = readsNewerForms;
    serverTypes = new ServerType[plan.parameterTypes().size() - settings.size()];
    List<Integer> oids = new ArrayList<>();
    for (int i = 0; i < serverTypes.length; i++) {
      ServerType own = serverTypedParameters.get(i);
      SqlType type = plan.parameterTypes().get(i);
      if (type.standsForMany() && (own == null || type != SqlType.ENUM)) {
        throw Refusal.because("sites cannot read the type of its parameter $" + (i + 1));
      }
      serverTypes[i] = own;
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

  public Latitude latitude() {
    return latitude;
  }

  /** The ids of the primary indexes of the tables that it reads. */
  public List<Integer> tables() {
    return tables;
  }

  /** The types of the parameters that the client gives. */
  public List<Integer> parameterOids() {
    return parameterOids;
  }

  /** Throws unless its parameters may be the client's own, rather than strings lifted out of it. */
  public void requirePreparable() {
    if (hasLooseParameter) {
      throw Refusal.because(
          "PostgreSQL may not find a type for one of its parameters; a cast would help");
    }
  }

  /** Whether a call needs {@link #withSettings}. */
  public boolean readsSettings() {
    return !settings.isEmpty();
  }

  /** Throws if PostgreSQL might refuse a parameter's value, or read it otherwise than sites do. */
  public void check(int index, byte[] bytes, int offset, int length, boolean isBinary) {
    ServerType own = serverTypes[index];
    if (own != null && own.form() == ServerType.Form.ENUM) {
      ServerText.Label.position(own, TextFormat.utf8(bytes, offset, length));
    } else if (own != null && isBinary && own.form() != ServerType.Form.CITEXT) {
      throw Refusal.because("sites read a parameter of type " + own.name() + " only as text");
    }
    if (isBinary) {
      return;
    }
    SqlType type = plan.parameterTypes().get(index);
    SqlType scalar = type.scalar();
    if (scalar.isTemporal()) {
      zones.requireNoneIn(new String(bytes, offset, length, StandardCharsets.ISO_8859_1));
    }
    if (!readsMonthFirst
        && scalar.isTemporal()
        && !ISO_DATE_FIRST.matcher(TextFormat.utf8(bytes, offset, length)).matches()) {
      throw Refusal.because("it has a date that starts with no year, and DateStyle is not MDY");
    }
    if (!readsNewerForms
        && (scalar.isNumber() || scalar.isTemporal())
        && NewerForms.mayBeIn(
            new String(bytes, offset, length, StandardCharsets.ISO_8859_1), scalar)) {
      throw Refusal.because(NewerForms.REASON);
    }
  }

  /** The literals that were lifted out of the query, checked and encoded. */
  public byte[] arguments(Parsed parsed, ZoneId zone) {
    for (int i = 0; i < parsed.literals().size(); i++) {
      if (parsed.literals().get(i) instanceof String text
          && !plan.parameterTypes().get(i).isText()) {
        byte[] utf8 = text.getBytes(StandardCharsets.UTF_8);
        check(i, utf8, 0, utf8.length, false);
      }
    }
    return parsed.arguments(plan, zone);
  }

  /** Adds the values of the settings that it reads. */
  public byte[] withSettings(
      byte[] arguments, Function<String, @Nullable String> session, Predicate<String> isMissing) {
    ByteWriter all = new ByteWriter().raw(arguments);
    for (Setting setting : settings) {
      String name = setting.name;
      String value = session.apply(name);
      if (value == null && !(setting.mayBeMissing && isMissing.test(name))) {
        throw Refusal.because(
            "it reads the setting \"" + name + "\", which its session has not set");
      }
      Rows.append(all, value);
    }
    return all.toBytes();
  }
}
