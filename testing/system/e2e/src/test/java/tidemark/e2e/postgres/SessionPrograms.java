package tidemark.e2e.postgres;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Makes a program for several sessions from a seed. Each keeps to a few of the topics in {@code
 * sessions/topics.txt}, so that its statements meet what the earlier ones left.
 */
final class SessionPrograms {
  private static final int STEPS = 50;
  private static final List<String> SESSIONS = List.of("a", "b", "c");
  private static final Pattern CHOICE = Pattern.compile("\\{([^{}]*)}|<[a-z]+>");
  private static final Map<String, List<String>> SECTIONS = sections(resource("topics.txt"));

  private final SplittableRandom random;
  private final List<String> topics;

  /** Only sessions of one role see each other's writes at once. The others need strong reads. */
  private final boolean hasOneRole;

  private final List<String> looks = new ArrayList<>();
  private String session = "a";

  private SessionPrograms(long seed, List<String> leftOut) {
    random = new SplittableRandom(seed);
    List<String> all = new ArrayList<>(SECTIONS.keySet());
    all.removeIf(name -> name.startsWith("<") || name.equals("look") || leftOut.contains(name));
    Collections.shuffle(all, random);
    topics = all.subList(0, Math.min(all.size(), random.nextInt(2, 6)));
    hasOneRole = percent(65);
  }

  static List<SessionStep> generate(long seed, List<String> leftOutTopics) {
    return new SessionPrograms(seed, leftOutTopics).program();
  }

  static String resource(String name) {
    try (InputStream in = SessionPrograms.class.getResourceAsStream("/sessions/" + name)) {
      return new String(Objects.requireNonNull(in, name).readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The lines under each {@code [heading]}. */
  static Map<String, List<String>> sections(String text) {
    Map<String, List<String>> sections = new LinkedHashMap<>();
    List<String> lines = new ArrayList<>();
    for (String line : text.lines().toList()) {
      if (line.startsWith("[")) {
        lines = new ArrayList<>();
        sections.put(line.substring(1, line.length() - 1), lines);
      } else if (!line.isBlank() && !line.startsWith("#")) {
        lines.add(line);
      }
    }
    return sections;
  }

  private List<SessionStep> program() {
    List<SessionStep> steps = new ArrayList<>();
    SESSIONS.forEach(name -> steps.add(SessionStep.parse(name + ": " + login())));
    while (steps.size() < STEPS) {
      if (percent(35)) {
        session = pick(SESSIONS);
      }
      String line = line();
      String messages =
          line.equals("> LOGIN") ? login() : line.startsWith(">") ? line.substring(2) : send(line);
      steps.add(SessionStep.parse(session + ": " + messages));
    }
    return steps;
  }

  private String login() {
    String role = hasOneRole ? "web" : pick(List.of("web", "clerk")) + " tidemark.max_staleness=0";
    String setting =
        expand(" {role=guest|app.tenant=a|timezone=America/Lima|search_path=other,public}");
    return "LOGIN " + role + (percent(15) ? setting : "");
  }

  private String line() {
    if (percent(55)) {
      return draw(pick(topics));
    }
    // An answer is kept, and can be wrongly repeated, only if its query comes again.
    if (looks.size() < 3 || percent(25)) {
      looks.add(draw("look"));
      return looks.getLast();
    }
    return pick(looks);
  }

  /** Sends statements alone, or with others in one message or pipeline. */
  private String send(String sql) {
    List<String> statements = new ArrayList<>(List.of(sql.split("; ", -1)));
    while (percent(25)) {
      String more = line();
      if (!more.startsWith(">")) {
        statements.addAll(List.of(more.split("; ", -1)));
      }
    }
    if (percent(50)) {
      return "Q " + String.join(percent(75) ? "; " : " ~ Q ", statements);
    }
    StringBuilder messages = new StringBuilder();
    for (String statement : statements) {
      messages.append("X ").append(statement).append(expand(" ~ {||||H ~ |S ~ }"));
    }
    return messages.toString().endsWith("~ S ~ ")
        ? messages.substring(0, messages.length() - 3)
        : messages + "S";
  }

  private String draw(String section) {
    return expand(pick(Objects.requireNonNull(SECTIONS.get(section), section)));
  }

  private String expand(String template) {
    Matcher choice = CHOICE.matcher(template);
    if (!choice.find()) {
      return template;
    }
    String chosen =
        choice.group(1) != null
            ? pick(List.of(choice.group(1).split("\\|", -1)))
            : choice.group().equals("<me>") ? session : draw(choice.group());
    return expand(
        template.substring(0, choice.start()) + chosen + template.substring(choice.end()));
  }

  private String pick(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private boolean percent(int chance) {
    return random.nextInt(100) < chance;
  }
}
