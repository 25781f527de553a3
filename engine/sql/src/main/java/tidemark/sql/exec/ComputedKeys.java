package tidemark.sql.exec;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tidemark.core.Like;
import tidemark.core.SqlType;
import tidemark.core.TypeModifier;
import tidemark.core.opaque.ServerType;
import tidemark.sql.catalog.Index;
import tidemark.sql.catalog.KeyForm;
import tidemark.sql.exec.Restriction.Kind;

/** Finds the restrictions that a condition puts on keys with a {@link KeyForm}. */
final class ComputedKeys {
  private ComputedKeys() {}

  /** The value must not use the relation's row. */
  static List<Restriction> of(Expr condition, Relation relation, Expr side, Kind kind, Expr value) {
    if (kind != Kind.EQUAL && kind != Kind.IN && kind != Kind.PREFIX) {
      return List.of();
    }
    Expr inner = uncast(side);
    boolean mapsCase = false;
    if (inner instanceof ServerText.CaseMapped mapped && mapped.map().staysWithinFold()) {
      mapsCase = true;
      inner = uncast(mapped.operand());
    }
    String field = null;
    if (inner instanceof Applied call
        && call.builtin().name().equals("->>")
        && call.operands().getLast() instanceof Expr.Constant(String name, _)) {
      field = name;
      inner = call.operands().getFirst();
    }
    if (inner instanceof Opened text && text.carried().form() == ServerType.Form.CITEXT) {
      inner = new Expr.Slot(text.column().index(), SqlType.TEXT);
    }
    if (!(inner instanceof Expr.Slot(int slot, SqlType type))
        || !relation.hasSlot(slot)
        || !(field == null ? mapsCase && isText(type) : type == SqlType.JSONB)) {
      return List.of();
    }
    int column = slot - relation.firstSlot();
    List<Restriction> found = new ArrayList<>();
    for (KeyForm form : formsOf(relation, column)) {
      if (!form.isPlain()
          && Objects.equals(form.field(), field)
          && (form.isCaseless() || !mapsCase)) {
        found.add(new Restriction(condition, column, form, kind, new InForm(value, form), false));
      }
    }
    return found;
  }

  private static Set<KeyForm> formsOf(Relation relation, int column) {
    Set<KeyForm> forms = new LinkedHashSet<>();
    for (Index index : relation.requireTable().indexes()) {
      for (int i = 0; i < index.columns().size(); i++) {
        if (index.columns().get(i) == column) {
          forms.add(index.form(i));
        }
      }
    }
    return forms;
  }

  private static Expr uncast(Expr value) {
    return value instanceof Scalar.Cast cast
            && cast.modifier().equals(TypeModifier.NONE)
            && isText(cast.type())
            && isText(cast.operand().type())
        ? uncast(cast.operand())
        : value;
  }

  private static boolean isText(SqlType type) {
    return type == SqlType.TEXT || type == SqlType.VARCHAR;
  }

  /** A text, a set of texts or a pattern, as the keys have it. */
  private record InForm(Expr value, KeyForm form) implements Expr {
    @Override
    public @Nullable Object eval(Run run) {
      return switch (value.eval(run)) {
        case null -> null;
        // Only its prefix is used, and a wildcard in that just makes it shorter.
        case Like pattern -> Like.compile(form.ofResult(pattern.prefix()), "");
        case ValueSet set -> set.map(each -> form.ofResult((String) each));
        case Object text -> form.ofResult((String) text);
      };
    }

    @Override
    public SqlType type() {
      return value.type();
    }

    @Override
    public List<Expr> operands() {
      return List.of(value);
    }
  }
}
