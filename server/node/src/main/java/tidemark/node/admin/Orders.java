package tidemark.node.admin;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidemark.sql.catalog.TakenOut;
import tidemark.sql.planner.StatementKeys;
import tidemark.sql.syntax.Redaction;

/**
 * Administrators' last word on each table and statement, the newest first. Copies merge to the same
 * in any order, so nodes need no leader to agree on them.
 */
public record Orders(List<Order> all) {
  static final Orders NONE = new Orders(List.of());

  /** A node that has been away for more of them than this may take something out again. */
  static final int MAX_PUT_BACK = 1_000;

  static final int MAX_OUT = 200;
  static final int MAX_PATTERN_CHARS = 200;
  static final int MAX_WILDCARDS = 3;

  /** An order that has named more follows only the newest through a rename. */
  private static final int MAX_RELATIONS = 5_000;

  private static final int MAX_COPIED_CHARS = 2 * Redaction.MAX_SHAPE_CHARS;
  private static final Duration MAX_CLOCK_LEAD = Duration.ofDays(365);

  public Orders {
    all = List.copyOf(all);
  }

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
    public Subject {
      Objects.requireNonNull(kind);
      Objects.requireNonNull(text);
    }

    /** Matching such a pattern could take very long. */
    boolean isTooWide() {
      return kind == Kind.TABLE
          && (text.length() > MAX_PATTERN_CHARS
              || text.chars().filter(c -> c == '*').count() > MAX_WILDCARDS);
    }

    String key() {
      return kind == Kind.TABLE ? text : StatementKeys.ofShape(text);
    }

    boolean isIn(TakenOut takenOut) {
      return (kind == Kind.TABLE ? takenOut.tables() : takenOut.statements()).contains(key());
    }
  }

  /**
   * One word on a subject.
   *
   * @param timeMillis since 1970, and later than that of every order which its node knew
   * @param relations the ids of those that its pattern has named, which stay out under any name
   */
  public record Order(Subject subject, boolean isOut, long timeMillis, List<Long> relations) {
    public Order {
      Objects.requireNonNull(subject);
      // The files of release 0.3.0 have none.
      relations =
          Stream.ofNullable(relations)
              .flatMap(List::stream)
              .map(Objects::requireNonNull)
              .distinct()
              .sorted(Comparator.reverseOrder())
              .limit(MAX_RELATIONS)
              .toList();
    }

    private Order naming(List<Long> more) {
      return new Order(
          subject, isOut, timeMillis, Stream.concat(relations.stream(), more.stream()).toList());
    }
  }

  private static final Comparator<Order> NEWEST_FIRST =
      Comparator.comparingLong(Order::timeMillis)
          .thenComparing(Order::isOut)
          .thenComparing(order -> order.subject.kind)
          .thenComparing(order -> order.subject.text)
          .reversed();

  public static Orders fromJson(byte[] json) {
    return AdminJson.readWithGaps(json, Orders.class);
  }

  Orders and(Subject subject, boolean isOut, long nowMillis) {
    long timeMillis =
        all.isEmpty() ? nowMillis : Math.max(nowMillis, all.getFirst().timeMillis + 1);
    List<Long> named = isOut ? relationsOf(subject::equals) : List.of();
    return merge(new Orders(List.of(new Order(subject, isOut, timeMillis, named))));
  }

  Orders naming(Subject subject, List<Long> relations) {
    return new Orders(
        all.stream()
            .map(each -> each.isOut && each.subject.equals(subject) ? each.naming(relations) : each)
            .toList());
  }

  /**
   * Merges a copy from PostgreSQL. An application that logs in as home's role can write one, so it
   * puts nothing back, and is held to an administrator's limits.
   */
  Orders mergeCopy(Orders copy, long nowMillis) {
    Orders merged = this;
    for (Order order : copy.standing().all.stream().limit(MAX_OUT).toList()) {
      if (!order.subject.isTooWide()
          && order.subject.text.length() <= MAX_COPIED_CHARS
          && order.timeMillis <= nowMillis + MAX_CLOCK_LEAD.toMillis()) {
        Orders more = merged.merge(new Orders(List.of(order)));
        merged = more.standing().all.size() <= MAX_OUT ? more : merged;
      }
    }
    return merged;
  }

  Orders merge(Orders other) {
    Set<Subject> decided = new HashSet<>();
    List<Order> merged = new ArrayList<>();
    int putBack = 0;
    for (Order order :
        Stream.concat(all.stream(), other.all.stream()).sorted(NEWEST_FIRST).toList()) {
      if (!merged.isEmpty() && NEWEST_FIRST.compare(merged.getLast(), order) == 0) {
        merged.add(merged.removeLast().naming(order.relations));
      } else if (decided.add(new Subject(order.subject.kind, order.subject.key()))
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

  List<Long> relationsOf(Predicate<Subject> isWanted) {
    return all.stream()
        .filter(order -> order.isOut && isWanted.test(order.subject))
        .flatMap(order -> order.relations.stream())
        .toList();
  }

  private Set<String> keysOf(Kind kind) {
    return standing().all.stream()
        .map(Order::subject)
        .filter(subject -> subject.kind == kind)
        .map(Subject::key)
        .collect(Collectors.toUnmodifiableSet());
  }
}
