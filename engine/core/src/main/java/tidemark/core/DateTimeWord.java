package tidemark.core;

import java.time.DayOfWeek;
import java.time.Month;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a word means in a date or timestamp, unless it names a zone. */
enum DateTimeWord {
  MONTH("sept"),
  WEEKDAY("tues", "weds", "thur", "thurs"),
  HALF_OF_DAY("am", "pm"),
  ERA("ad", "bc"),
  FILLER("at", "on"),
  TIME_FOLLOWS("t"),
  JULIAN_DAY_FOLLOWS("j", "jd", "julian"),
  MIDNIGHT_UTC("allballs"),
  SUMMER_TIME("dst"),
  CONSTANT("epoch", "infinity", "+infinity", "-infinity"),
  RELATIVE("now", "today", "tomorrow", "yesterday");

  private static final Map<String, DateTimeWord> BY_SPELLING = new HashMap<>();
  private static final Map<String, Integer> MONTHS = new HashMap<>();
  private static final Set<String> UTC = Set.of("z", "zulu", "ut", "utc", "uct", "gmt");
  private static final Set<String> ODD_ABBREVIATIONS =
      Set.of("bra", "mesz", "mez", "msd", "msk", "wib", "wita");

  static {
    for (DateTimeWord word : values()) {
      for (String spelling : word.spellings.split(" ", -1)) {
        BY_SPELLING.put(spelling, word);
      }
    }
    for (Month month : Month.values()) {
      MONTHS.put(MONTH.addName(month.name()), month.getValue());
    }
    for (DayOfWeek day : DayOfWeek.values()) {
      WEEKDAY.addName(day.name());
    }
  }

  private final String spellings;

  DateTimeWord(String... spellings) {
    this.spellings = String.join(" ", spellings);
  }

  static @Nullable DateTimeWord of(String word) {
    return BY_SPELLING.get(word);
  }

  /** From 1 to 12, for a word that is a {@link #MONTH}. */
  static int month(String word) {
    return MONTHS.getOrDefault(word.substring(0, 3), 0);
  }

  static boolean meansUtc(String word) {
    return UTC.contains(word);
  }

  /** Errs towards yes. Nearly every abbreviation of a zone ends in T, for "time". */
  static boolean mayAbbreviateZone(String word) {
    return (word.length() >= 3 && word.length() <= 6 && word.endsWith("t"))
        || ODD_ABBREVIATIONS.contains(word);
  }

  /** Adds a name and its first three letters, which it returns. */
  private String addName(String name) {
    String full = Comparisons.lower(name);
    BY_SPELLING.put(full, this);
    BY_SPELLING.put(full.substring(0, 3), this);
    return full.substring(0, 3);
  }
}
