package tidemark.check.model;

import java.util.List;
import java.util.function.LongFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** A form with its arguments. */
public record Statement(Form form, List<Long> args) {
  private static final Pattern PLACE = Pattern.compile("\\$([\\d*])");

  public static Statement of(Form form, long... args) {
    return new Statement(form, LongStream.of(args).boxed().toList());
  }

  /** The argument written {@code $place} in the form. */
  public int arg(int place) {
    return Math.toIntExact(args.get(place - 1));
  }

  /** The SQL, with each argument as {@code render} writes it, called from left to right. */
  public String sql(LongFunction<String> render) {
    return PLACE
        .matcher(form.template())
        .replaceAll(
            place ->
                place.group(1).equals("*")
                    ? args.stream().map(render::apply).collect(Collectors.joining(", "))
                    : render.apply(args.get(Integer.parseInt(place.group(1)) - 1)));
  }

  @Override
  public String toString() {
    return sql(Long::toString);
  }
}
