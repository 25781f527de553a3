package tidemark.bench.workload;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.LongUnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tidemark.bench.model.Changes;
import tidemark.bench.model.Model;
import tidemark.bench.model.Read;
import tidemark.bench.model.TextRows;
import tidemark.bench.model.Write;
import tidemark.bench.pg.Call;
import tidemark.bench.pg.Sql;

/**
 * An issue tracker for many teams. Tickets are keyed by a project's name and a number; writes move
 * them in and out of filters and groups; and comments, keyed by UUID, are found by a second index.
 */
final class Tracker implements Workload {
  private static final int TICKETS = 100;
  private static final int PRIORITIES = 5;
  private static final int QUEUE_LENGTH = 15;
  private static final int PROJECTS_PER_SURVEY = 200;
  // In alphabetical order, as the board lists them.
  private static final List<String> STATUSES = List.of("blocked", "done", "open", "review");
  private static final int OPEN = STATUSES.indexOf("open");

  private static final Sql TICKET =
      new Sql(
          "ticket",
          """
      SELECT t.title, t.status, t.priority, m.name FROM tickets t
      LEFT JOIN members m ON m.id = t.reporter WHERE t.project = $1 AND t.number = $2""");
  private static final Sql BOARD =
      new Sql(
          "board",
          "SELECT status, count(*), max(priority) FROM tickets WHERE project = $1 GROUP BY status ORDER BY status");
  private static final Sql QUEUE =
      new Sql(
          "queue",
          """
      SELECT number, title, priority FROM tickets WHERE project = $1 AND status = 'open'
      ORDER BY priority DESC, number LIMIT 15""");
  private static final Sql MEMBER = new Sql("member", "SELECT id, name FROM members WHERE id = $1");
  private static final Sql ACTIVITY =
      new Sql(
          "activity",
          "SELECT position, project, number FROM comments WHERE author = $1 ORDER BY position");
  private static final Sql SET_STATUS =
      new Sql("status", "UPDATE tickets SET status = $3 WHERE project = $1 AND number = $2");
  private static final Sql SET_PRIORITY =
      new Sql("priority", "UPDATE tickets SET priority = $3 WHERE project = $1 AND number = $2");
  private static final Sql SET_STATUSES =
      new Sql(
          "statuses",
          "UPDATE tickets SET status = $4 WHERE project = $1 AND number BETWEEN $2 AND $3");
  private static final Sql COMMENT =
      new Sql("comment", "INSERT INTO comments VALUES ($1, $2, $3, $4, $5, $6)");

  private static final int MOVE = 0;
  private static final int PRIORITISE = 1;
  private static final int REOPEN = 2;
  private static final int MOVE_MANY = 3;

  private final long seed;
  private final Noise noise;
  private final Uuids memberIds;
  private final int members;
  private final int projects;

  Tracker(double scale, long seed) {
    this.seed = seed;
    noise = new Noise(seed);
    memberIds = new Uuids(noise, 0);
    members = (int) Math.max(100, 10e6 * scale);
    projects = (int) Math.max(10, 300_000 * scale);
  }

  @Override
  public List<Table> tables() {
    return List.of(
        new Table(
            "members",
            List.of("CREATE TABLE members (id uuid PRIMARY KEY, name text NOT NULL)"),
            members,
            1,
            (i, out) -> out.add(memberIds.of(i + 1), memberName(i + 1))),
        new Table(
            "tickets",
            List.of(
                """
            CREATE TABLE tickets (project text, number integer, title text NOT NULL, status text NOT NULL,
              priority smallint NOT NULL CHECK (priority < 5), reporter uuid, PRIMARY KEY (project, number))""",
                "CREATE INDEX tickets_by_status ON tickets (project, status)",
                "CREATE INDEX tickets_by_reporter ON tickets (reporter)"),
            projects,
            TICKETS,
            (project, out) ->
                ticketsOf(project)
                    .forEach(
                        ticket ->
                            out.add(
                                slug(project),
                                number(ticket),
                                title(ticket),
                                STATUSES.get(status(firstState(ticket))),
                                priority(firstState(ticket)),
                                reporter(ticket) == 0
                                    ? TextRows.NULL
                                    : memberIds.of(reporter(ticket))))),
        new Table(
            "comments",
            List.of(
                """
            CREATE TABLE comments (id uuid PRIMARY KEY, author uuid NOT NULL, position bigint NOT NULL,
              project text NOT NULL, number integer NOT NULL, body text NOT NULL)""",
                "CREATE INDEX comments_by_author ON comments (author, position)",
                "CREATE INDEX comments_by_ticket ON comments (project, number)"),
            members,
            1,
            (i, out) -> out.add(comment(i + 1, i + 1, firstCommented(i + 1)))));
  }

  @Override
  public List<Sql> statements() {
    return List.of(
        TICKET,
        BOARD,
        QUEUE,
        MEMBER,
        ACTIVITY,
        SET_STATUS,
        SET_STATUSES,
        SET_PRIORITY,
        COMMENT,
        BEGIN,
        COMMIT);
  }

  @Override
  public int users() {
    return members;
  }

  @Override
  public int cells() {
    return projects * TICKETS;
  }

  @Override
  public Traffic traffic(RandomGenerator random) {
    var viewed = new Popularity(projects, 0.99, 1, seed + 1, random);
    var edited = new Popularity(projects, 0.7, 1, seed + 1, random);
    return new Traffic() {
      @Override
      public Read read(int user, double seconds) {
        double draw = random.nextDouble();
        if (draw < 0.4) {
          return ticket(anyTicket(viewed, seconds));
        }
        if (draw < 0.75) {
          return random.nextBoolean() ? board(viewed.next(seconds)) : queue(viewed.next(seconds));
        }
        return random.nextBoolean()
            ? activity(user)
            : new Read(
                MEMBER.with(memberIds.of(user)),
                (_, out) -> out.add(memberIds.of(user), memberName(user)));
      }

      @Override
      public Write homeWrite(double seconds) {
        return random.nextBoolean()
            ? write(MOVE, anyTicket(edited, seconds), random.nextInt(STATUSES.size()))
            : write(PRIORITISE, anyTicket(edited, seconds), random.nextInt(PRIORITIES));
      }

      @Override
      public Write batch(int rows, double seconds) {
        int first = edited.next(seconds) * TICKETS + random.nextInt(TICKETS - rows + 1);
        return write(MOVE_MANY, first, random.nextInt(STATUSES.size()), rows);
      }

      @Override
      public Write failingWrite(double seconds) {
        int member = 1 + random.nextInt(members);
        return random.nextBoolean()
            ? write(PRIORITISE, anyTicket(viewed, seconds), PRIORITIES)
            : userWrite(member, member, seconds);
      }

      @Override
      public Write userWrite(int user, long newId, double seconds) {
        return write(REOPEN, anyTicket(viewed, seconds), user, newId);
      }

      private int anyTicket(Popularity popularity, double seconds) {
        return popularity.next(seconds) * TICKETS + random.nextInt(TICKETS);
      }
    };
  }

  private Read ticket(int ticket) {
    return new Read(
        TICKET.with(slug(ticket / TICKETS), number(ticket)),
        (model, out) ->
            out.add(
                title(ticket),
                STATUSES.get(status(state(model, ticket))),
                priority(state(model, ticket)),
                reporter(ticket) == 0 ? TextRows.NULL : memberName(reporter(ticket))));
  }

  private Read board(int project) {
    return new Read(
        BOARD.with(slug(project)),
        (model, out) ->
            ticketsOf(project)
                .mapToObj(ticket -> state(model, ticket))
                .collect(
                    Collectors.groupingBy(
                        Tracker::status,
                        TreeMap::new,
                        Collectors.summarizingInt(Tracker::priority)))
                .forEach(
                    (status, priorities) ->
                        out.add(STATUSES.get(status), priorities.getCount(), priorities.getMax())));
  }

  private Read queue(int project) {
    // The sort is stable, so equal priorities stay in order of number.
    return new Read(
        QUEUE.with(slug(project)),
        (model, out) ->
            ticketsOf(project)
                .filter(ticket -> status(state(model, ticket)) == OPEN)
                .boxed()
                .sorted(Comparator.comparingInt(ticket -> -priority(state(model, ticket))))
                .limit(QUEUE_LENGTH)
                .forEach(
                    ticket ->
                        out.add(number(ticket), title(ticket), priority(state(model, ticket)))));
  }

  private Read activity(int member) {
    return new Read(
        ACTIVITY.with(memberIds.of(member)),
        (model, out) -> {
          out.add(member, slug(firstCommented(member) / TICKETS), number(firstCommented(member)));
          model.inserted(member).stream()
              .sorted(Comparator.comparingLong(row -> (Long) row[0]))
              .forEach(out::add);
        });
  }

  @Override
  public Write write(long... words) {
    int ticket = (int) words[1];
    int value = (int) words[2];
    String slug = slug(ticket / TICKETS);
    return switch ((int) words[0]) {
      case MOVE ->
          new Write(
              "status",
              words,
              List.of(SET_STATUS.with(slug, number(ticket), STATUSES.get(value))),
              model -> update(model, ticket, old -> stateOf(value, priority(old))),
              null);
      case MOVE_MANY -> moveMany(words, ticket, (int) (ticket + words[3] - 1), value);
      case PRIORITISE -> prioritise(words, ticket, value);
      case REOPEN -> reopen(words, ticket, value, words[3]);
      default ->
          throw new IllegalArgumentException("not a tracker write: " + Arrays.toString(words));
    };
  }

  private Write moveMany(long[] words, int first, int last, int status) {
    return new Write(
        "statuses",
        words,
        List.of(
            SET_STATUSES.with(
                slug(first / TICKETS), number(first), number(last), STATUSES.get(status))),
        model ->
            IntStream.rangeClosed(first, last)
                .forEach(each -> update(model, each, old -> stateOf(status, priority(old)))),
        null);
  }

  private Write prioritise(long[] words, int ticket, int priority) {
    Call call = SET_PRIORITY.with(slug(ticket / TICKETS), number(ticket), priority);
    return priority >= PRIORITIES
        ? Write.excessive(words, call)
        : new Write(
            "priority",
            words,
            List.of(call),
            model -> update(model, ticket, old -> stateOf(status(old), priority)),
            null);
  }

  private Write reopen(long[] words, int ticket, int author, long position) {
    String slug = slug(ticket / TICKETS);
    List<Call> calls =
        List.of(
            BEGIN.with(),
            SET_STATUS.with(slug, number(ticket), "open"),
            COMMENT.with(comment(author, position, ticket)),
            COMMIT.with());
    if (position < FIRST_NEW_ID) {
      return Write.duplicate(words, calls);
    }
    return new Write(
        "comment",
        words,
        calls,
        model -> {
          update(model, ticket, old -> stateOf(OPEN, priority(old)));
          model.insert(author, position, slug, number(ticket));
        },
        activity(author));
  }

  @Override
  public Read load(Write write) {
    return ticket((int) write.words()[1]);
  }

  @Override
  public List<Survey> surveys() {
    List<Survey> surveys = new ArrayList<>();
    List<String> slugs = IntStream.range(0, projects).mapToObj(this::slug).sorted().toList();
    for (int first = 0; first < projects; first += PROJECTS_PER_SURVEY) {
      surveys.add(
          tickets(
              slugs.get(first), slugs.get(Math.min(projects, first + PROJECTS_PER_SURVEY) - 1)));
    }
    Uuids.ranges("id").forEach(range -> surveys.add(newComments(range)));
    return surveys;
  }

  @Override
  public List<Survey> surveys(Write write) {
    long[] words = write.words();
    String slug = slug((int) words[1] / TICKETS);
    return words[0] == REOPEN
        ? List.of(
            tickets(slug, slug), newComments("author = '" + memberIds.of((int) words[2]) + "'"))
        : List.of(tickets(slug, slug));
  }

  private Survey tickets(String firstProject, String lastProject) {
    return new Survey(
        "SELECT project, number, status, priority FROM tickets WHERE project BETWEEN '%s' AND '%s'"
            .formatted(firstProject, lastProject),
        (model, row) ->
            update(
                model,
                Integer.parseInt(row[0].replaceAll("\\D", "")) * TICKETS
                    + Integer.parseInt(row[1])
                    - 1,
                _ -> stateOf(STATUSES.indexOf(row[2]), Integer.parseInt(row[3]))));
  }

  private static Survey newComments(String condition) {
    return new Survey(
        "SELECT author, position, project, number FROM comments WHERE %s AND position >= %d"
            .formatted(condition, FIRST_NEW_ID),
        (model, row) -> model.insert(Uuids.numberOf(row[0]), Long.valueOf(row[1]), row[2], row[3]));
  }

  private Object[] comment(int author, long position, int ticket) {
    return new Object[] {
      new UUID(noise.bits(position, 2), position),
      memberIds.of(author),
      position,
      slug(ticket / TICKETS),
      number(ticket),
      noise.name(position, 3) + " " + noise.word(position, 4) + " " + noise.word(position, 5) + "."
    };
  }

  private int firstCommented(int member) {
    return noise.below(cells(), member, 6);
  }

  private String memberName(int member) {
    return noise.name(member, 7) + " " + noise.name(member, 8);
  }

  private String slug(int project) {
    return noise.word(project, 9) + project;
  }

  private String title(int ticket) {
    return noise.name(ticket, 10) + " " + noise.word(ticket, 11) + " " + noise.word(ticket, 12);
  }

  /** 0 for the tenth of tickets that have none. */
  private int reporter(int ticket) {
    return noise.below(10, ticket, 13) == 0 ? 0 : 1 + noise.below(members, ticket, 14);
  }

  private long firstState(int ticket) {
    return noise.below(STATUSES.size() * PRIORITIES, ticket, 15);
  }

  private long state(Model model, int ticket) {
    return model.get(ticket, firstState(ticket));
  }

  private void update(Changes model, int ticket, LongUnaryOperator change) {
    model.update(ticket, firstState(ticket), change);
  }

  private static IntStream ticketsOf(int project) {
    return IntStream.range(project * TICKETS, (project + 1) * TICKETS);
  }

  private static int number(int ticket) {
    return ticket % TICKETS + 1;
  }

  private static long stateOf(int status, int priority) {
    return (long) status * PRIORITIES + priority;
  }

  private static int status(long state) {
    return (int) state / PRIORITIES;
  }

  private static int priority(long state) {
    return (int) state % PRIORITIES;
  }
}
