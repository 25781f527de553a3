package tidemark.node.status;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;

/** Something that is over, and that may explain what clients saw at the time. */
public record Event(String text, long millisAgo) {
  /** The latest first. Several home nodes see each, so it is given once, for its last time. */
  static List<Event> of(Collection<Report> reports) {
    return reports.stream()
        .flatMap(report -> report.events().stream())
        .collect(Collectors.toMap(Event::text, Event::millisAgo, Math::min))
        .entrySet()
        .stream()
        .map(each -> new Event(each.getKey(), each.getValue()))
        .sorted(Comparator.comparingLong(Event::millisAgo))
        .toList();
  }

  void writeTo(ByteWriter out) {
    out.string(text).varLong(millisAgo);
  }

  static Event readFrom(ByteReader in) {
    return new Event(in.string(), in.varLong());
  }
}
