package tidemark.sql.syntax;

import java.util.BitSet;
import java.util.List;
import tidemark.core.SqlException;
import tidemark.sql.Errors;
import tidemark.sql.grammar.SqlGrammar.CallContext;
import tidemark.sql.grammar.SqlGrammar.ExpressionsContext;
import tidemark.sql.grammar.SqlGrammar.FrameBoundContext;
import tidemark.sql.grammar.SqlGrammar.FrameContext;
import tidemark.sql.grammar.SqlGrammar.NameContext;
import tidemark.sql.grammar.SqlGrammar.NamedWindowContext;
import tidemark.sql.grammar.SqlGrammar.OrderByContext;
import tidemark.sql.grammar.SqlGrammar.WindowContext;

/** Turns the grammar's trees for the windows of one query into {@link Node.Window}s. */
final class WindowBuilder {
  private static final Node.Bound FIRST_ROW = new Node.Bound(-1, null);
  private static final Node.Bound CURRENT_ROW = new Node.Bound(0, null);

  private final NodeBuilder nodes;
  private final List<NamedWindowContext> named;
  private final BitSet used = new BitSet();

  WindowBuilder(NodeBuilder nodes, List<NamedWindowContext> named) {
    Errors.checkListLength(named.size());
    this.nodes = nodes;
    this.named = named;
  }

  Node.Window over(CallContext call) {
    if (call.window() != null) {
      return window(call.window(), named.size());
    }
    int position = find(call.name(), named.size());
    return window(named.get(position).window(), position);
  }

  /** A definition is checked only where it is used. */
  void requireAllUsed() {
    if (used.cardinality() < named.size()) {
      throw Errors.unsupported("a window that is defined twice or not used");
    }
  }

  /** It can build on the first so many named windows. */
  private Node.Window window(WindowContext tree, int visible) {
    ExpressionsContext partition = tree.expressions();
    OrderByContext order = tree.orderBy();
    if (tree.name() != null) {
      WindowContext base = named.get(find(tree.name(), visible)).window();
      if (partition != null || base.frame() != null || (order != null && base.orderBy() != null)) {
        throw Errors.of(
            "42P20", "cannot override a clause of window \"%s\"", Trees.name(tree.name()));
      }
      if (base.name() != null) {
        throw Errors.unsupported("a window that builds on one that builds on another");
      }
      partition = base.expressions();
      order = order != null ? order : base.orderBy();
    }
    FrameContext frame = tree.frame();
    boolean rows = frame != null && frame.ROWS() != null;
    Node.Bound start = frame == null ? FIRST_ROW : bound(frame.frameBound(0), rows);
    Node.Bound end =
        frame == null || frame.BETWEEN() == null ? CURRENT_ROW : bound(frame.frameBound(1), rows);
    if (start.direction() > end.direction()
        || start.equals(new Node.Bound(1, null))
        || end.equals(FIRST_ROW)) {
      throw new SqlException("42P20", "a frame cannot end before it starts");
    }
    return new Node.Window(
        nodes.arguments(partition), nodes.selects().sorts(order), rows, start, end);
  }

  private Node.Bound bound(FrameBoundContext tree, boolean rows) {
    if (tree.CURRENT() != null) {
      return CURRENT_ROW;
    }
    if (tree.value() != null && !rows) {
      throw Errors.unsupported("RANGE with an offset");
    }
    return new Node.Bound(
        tree.PRECEDING() != null ? -1 : 1, tree.value() == null ? null : nodes.value(tree.value()));
  }

  private int find(NameContext name, int visible) {
    for (int i = 0; i < visible; i++) {
      if (Trees.name(named.get(i).name()).equals(Trees.name(name))) {
        used.set(i);
        return i;
      }
    }
    throw Errors.unsupported("a window that the query does not define");
  }
}
