package tidemark.node.admin;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidemark.sql.catalog.TakenOut;
import tidemark.sql.planner.StatementKeys;

/**
 * Administrators' last word on each table and statement, the newest first. Copies merge to the same
 * in any order, so nodes need no leader to agree on them.
 */
public record Orders(List<Order> all) {
  static final Orders NONE = new Orders(List.of());

  /** A node that has been away for more of them than this may take something out again. */
  static final int MAX_PUT_BACK = 1_000;

  public enum Kind {
    TABLE,
    STATEMENT;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** A table's pattern, or a statement's shape. */
  public record Subject(Kind kind, String text) {
    String key() {
      return kind == Kind.TABLE ? text : StatementKeys.ofShape(text);
    }

    boolean isIn(TakenOut takenOut) {
      return (kind == Kind.TABLE ? takenOut.tables() : takenOut.statements()).contains(key());
    }
  }

  /** Its time is since 1970, and later than that of every order which its node knew. */
  public record Order(Subject subject, boolean isOut, long timeMillis) {}

  private static final Comparator<Order> NEWEST_FIRST =
      Comparator.comparingLong(Order::timeMillis)
          .thenComparing(Order::isOut)
          .thenComparing(order -> order.subject.kind)
          .thenComparing(order -> order.subject.text)
          .reversed();

  public static Orders fromJson(byte[] json) {
    return AdminJson.read(json, Orders.class);
  }

  Orders and(Subject subject, boolean isOut, long nowMillis) {
    long timeMillis =
        all.isEmpty() ? nowMillis : Math.max(nowMillis, all.getFirst().timeMillis + 1);
    return merge(new Orders(List.of(new Order(subject, isOut, timeMillis))));
  }

  Orders merge(Orders other) {
    Set<Subject> decided = new HashSet<>();
    List<Order> merged = new ArrayList<>();
    int putBack = 0;
    for (Order order :
        Stream.concat(all.stream(), other.all.stream()).sorted(NEWEST_FIRST).toList()) {
      if (decided.add(new Subject(order.subject.kind, order.subject.key()))
          && (order.isOut || ++putBack <= MAX_PUT_BACK)) {
        merged.add(order);
      }
    }
    return new Orders(List.copyOf(merged));
  }

  /** Those that keep something out. */
  Orders standing() {
    return new Orders(all.stream().filter(Order::isOut).toList());
  }

  TakenOut takenOut() {
    return new TakenOut(keysOf(Kind.TABLE), keysOf(Kind.STATEMENT));
  }

  private Set<String> keysOf(Kind kind) {
    return standing().all.stream()
        .map(Order::subject)
        .filter(subject -> subject.kind == kind)
        .map(Subject::key)
        .collect(Collectors.toUnmodifiableSet());
  }
}
