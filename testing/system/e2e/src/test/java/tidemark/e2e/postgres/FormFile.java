package tidemark.e2e.postgres;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Draws SQL from a file of forms, in which a word in angle brackets stands for a section. */
record FormFile(Map<String, List<String>> sections, Random random) {
  /** From there on a hole gets the first form of its section, which leads to an end. */
  private static final int MAX_DEPTH = 6;

  private static final Pattern HOLE = Pattern.compile("<([a-z]+)>");

  FormFile(String file, Random random) throws IOException {
    this(MixedTypesTest.sectionsOf(file), random);
  }

  String make(String section) {
    return make(section, 0);
  }

  private String make(String section, int depth) {
    List<String> forms = sections.get(section);
    return HOLE.matcher(forms.get(depth < MAX_DEPTH ? random.nextInt(forms.size()) : 0))
        .replaceAll(hole -> Matcher.quoteReplacement(make(hole.group(1), depth + 1)));
  }
}
