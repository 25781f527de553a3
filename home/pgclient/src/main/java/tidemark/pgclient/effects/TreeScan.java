package tidemark.pgclient.effects;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tidemark.pgclient.effects.Code.Use;

/**
 * Reads the parse trees in PostgreSQL's catalog as {@link Code}. Having them printed as SQL would
 * take a lock on their tables, and so wait for every migration.
 */
final class TreeScan {
  static final long SET_CONFIG = 2078;
  private static final Set<Long> CURRENT_SETTING = Set.of(2077L, 3294L);
  private static final Pattern FIELD =
      Pattern.compile(
          ":(funcid|opfuncid|aggfnoid|winfnoid|relid|commandType|consttype) (\\d+)"
              + "|\\{SQLVALUEFUNCTION");
  private static final Pattern CONSTANT =
      Pattern.compile("\\{CONST [^{}\\[]*:constvalue \\d+ \\[ ([-\\d ]*)]}");
  private static final String TEXT_TYPE = "25";
  private static final String SELECT = "1";

  private TreeScan() {}

  /**
   * @param relations names by id
   */
  static Code of(String tree, Map<Long, String> relations) {
    Code code = new Code();
    List<String> named = new ArrayList<>();
    boolean writes = false;
    for (Matcher field = FIELD.matcher(tree); field.find(); ) {
      String value = field.group(2);
      switch (field.group(1)) {
        case null -> code.effects.add(Effect.READS_STATE);
        case "commandType" -> writes |= !value.equals(SELECT);
        // PostgreSQL's own are not listed, and of those only pg_settings can be written to.
        case "relid" -> named.add(relations.getOrDefault(Long.parseLong(value), "pg_settings"));
        case "consttype" -> {
          String text =
              value.equals(TEXT_TYPE) ? textAt(tree, tree.lastIndexOf('{', field.start())) : null;
          TextScan.notePossibleSettings(text == null ? "" : text, code);
        }
        default -> takeCall(Long.parseLong(value), tree, field.end(), code);
      }
    }
    if (tree.contains("{ROWMARKCLAUSE")) {
      code.effects.add(Effect.LOCKS);
    }
    if (tree.contains("{NOTIFY")) {
      code.effects.add(Effect.ACTS);
    }
    if (named.contains("pg_settings")) {
      code.effects.add(Effect.NEEDS_OWN_TRANSACTION);
    }
    for (String name : named) {
      code.use(Use.READ, name);
      if (writes) {
        code.use(Use.INSERT, name);
        code.use(Use.CHANGE, name);
      }
    }
    return code;
  }

  private static void takeCall(long routineId, String tree, int at, Code code) {
    if (CURRENT_SETTING.contains(routineId)) {
      code.read(Objects.requireNonNullElse(textAt(tree, tree.indexOf('{', at)), Code.ANY_NAME));
    }
    if (routineId != SET_CONFIG) {
      code.calledIds.add(routineId);
      return;
    }
    String name = textAt(tree, tree.indexOf('{', at));
    code.set(name == null ? Code.ANY_NAME : Code.fold(name), false);
  }

  /** Null unless a constant starts there. The parser gives each a header of four bytes. */
  private static @Nullable String textAt(String tree, int start) {
    Matcher constant = CONSTANT.matcher(tree).region(Math.max(0, start), tree.length());
    if (!constant.lookingAt()) {
      return null;
    }
    String[] numbers = constant.group(1).trim().split(" ", -1);
    byte[] bytes = new byte[Math.max(0, numbers.length - Integer.BYTES)];
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] = (byte) Integer.parseInt(numbers[Integer.BYTES + i]);
    }
    return new String(bytes, StandardCharsets.UTF_8);
  }
}
