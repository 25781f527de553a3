package tidemark.core;

import java.util.Arrays;
import java.util.function.LongConsumer;

/** A compiled {@code LIKE} pattern. Matching takes at most the product of the two lengths. */
public final class Like {
  private static final int ANY_ONE = -1;
  private static final int ANY_RUN = -2;

  /** An escape with nothing after it. As in PostgreSQL, it fails only once text is held to it. */
  private static final int DANGLING_ESCAPE = -3;

  private static final int STEPS_PER_REPORT = 4_096;

  /** Code points and wildcards. */
  private final int[] pattern;

  private final String prefix;
  private final boolean exact;

  private Like(int[] pattern) {
    this.pattern = pattern;
    int literals = 0;
    while (literals < pattern.length && pattern[literals] >= 0) {
      literals++;
    }
    prefix = new String(pattern, 0, literals);
    exact = literals == pattern.length;
  }

  /**
   * Compiles a pattern whose escape is one character (a backslash by default) or empty for none.
   */
  public static Like compile(String pattern, String escape) {
    requireOneCharacter(escape);
    int[] points = pattern.codePoints().toArray();
    int size = 0;
    int position = 0;
    while (position < points.length) {
      int next = points[position++];
      if (!escape.isEmpty() && next == escape.codePointAt(0)) {
        points[size++] = position == points.length ? DANGLING_ESCAPE : points[position++];
      } else {
        points[size++] =
            switch (next) {
              case '_' -> ANY_ONE;
              case '%' -> ANY_RUN;
              default -> next;
            };
      }
    }
    return new Like(Arrays.copyOf(points, size));
  }

  /** The same pattern, for a backslash as its escape character. */
  public static String withBackslashes(String pattern, String escape) {
    requireOneCharacter(escape);
    StringBuilder out = new StringBuilder();
    boolean isEscaped = false;
    for (int next : pattern.codePoints().toArray()) {
      boolean escapes = !isEscaped && !escape.isEmpty() && next == escape.codePointAt(0);
      if (escapes || (next == '\\' && !isEscaped)) {
        out.append('\\');
      }
      if (!escapes) {
        out.appendCodePoint(next);
      }
      isEscaped = escapes;
    }
    return out.toString();
  }

  private static void requireOneCharacter(String escape) {
    if (escape.codePointCount(0, escape.length()) > 1) {
      throw new SqlException("22025", "escape string must be empty or one character");
    }
  }

  /** The text that every match starts with. */
  public String prefix() {
    return prefix;
  }

  /** Whether it has no wildcard, and so matches only {@link #prefix}. */
  public boolean isExact() {
    return exact;
  }

  public boolean matches(String text) {
    return matches(text, _ -> {});
  }

  /** Tells {@code work} of its steps now and then, so that a long match can be stopped. */
  public boolean matches(String text, LongConsumer work) {
    int step = 0;
    int position = 0;
    // After a mismatch, only the latest % needs to take one more character.
    int stepAfterRun = -1;
    int runEnd = 0;
    int steps = 0;
    while (position < text.length()) {
      if (++steps % STEPS_PER_REPORT == 0) {
        work.accept(STEPS_PER_REPORT);
      }
      int next = text.codePointAt(position);
      if (step < pattern.length && pattern[step] == DANGLING_ESCAPE) {
        throw endsInEscape();
      }
      if (step < pattern.length && pattern[step] == ANY_RUN) {
        stepAfterRun = ++step;
        runEnd = position;
        if (step == pattern.length) {
          return true;
        }
      } else if (step < pattern.length && (pattern[step] == next || pattern[step] == ANY_ONE)) {
        step++;
        position += Character.charCount(next);
      } else if (stepAfterRun >= 0) {

        runEnd += Character.charCount(text.codePointAt(runEnd));
        position = runEnd;
        step = stepAfterRun;
      } else {
        return false;
      }
    }
    while (step < pattern.length && pattern[step] == ANY_RUN) {
      step++;
    }
    // PostgreSQL looks past a % and the wildcards after it, even if they take up all the text.
    if (stepAfterRun >= 0
        && step < pattern.length
        && pattern[step] == DANGLING_ESCAPE
        && Arrays.stream(pattern, stepAfterRun, step).allMatch(each -> each < 0)) {
      throw endsInEscape();
    }
    return step == pattern.length;
  }

  private static SqlException endsInEscape() {
    return new SqlException("22025", "LIKE pattern must not end with escape character");
  }
}
