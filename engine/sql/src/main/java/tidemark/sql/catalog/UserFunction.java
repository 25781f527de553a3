package tidemark.sql.catalog;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/**
 * A function of the users' whose body a site may put in the place of a call, or another of its
 * name.
 *
 * @param query its body as one {@code SELECT}; empty if a site cannot take its place
 * @param resultType the id of a type, as are the {@code parameterTypes}
 * @param callers the grantees of {@code EXECUTE}
 * @param definer the id of the role as which it runs, or 0 for its caller
 * @param path its own search path after {@code pg_catalog}, or null if it has its caller's
 */
public record UserFunction(
    long id,
    String schema,
    String query,
    List<String> parameterNames,
    List<Long> parameterTypes,
    long resultType,
    Set<Trait> traits,
    Set<Long> callers,
    long definer,
    @Nullable List<String> path) {
  /** Names are stored. */
  public enum Trait {
    STRICT,
    IMMUTABLE,
    GIVES_ROWS,
    /** Its names were found when it was made, and are written as a view's are. */
    PARSED
  }

  public UserFunction withQuery(String body) {
    return new UserFunction(
        id,
        schema,
        body,
        parameterNames,
        parameterTypes,
        resultType,
        traits,
        callers,
        definer,
        path);
  }

  void writeTo(ByteWriter out) {
    out.varLong(id).string(schema).string(query);
    out.list(parameterNames, (name, to) -> to.string(name));
    out.list(parameterTypes, (type, to) -> to.varLong(type)).varLong(resultType);
    out.list(new TreeSet<>(traits), (trait, to) -> to.string(trait.name()));
    DefinitionsCodec.writeIds(callers, out).varLong(definer).bool(path != null);
    if (path != null) {
      out.list(path, (name, to) -> to.string(name));
    }
  }

  static UserFunction readFrom(ByteReader in) {
    return new UserFunction(
        in.varLong(),
        in.string(),
        in.string(),
        in.list(ByteReader::string),
        in.list(ByteReader::varLong),
        in.varLong(),
        Set.copyOf(in.list(from -> Trait.valueOf(from.string()))),
        DefinitionsCodec.readIds(in),
        in.varLong(),
        in.bool() ? in.list(ByteReader::string) : null);
  }
}
