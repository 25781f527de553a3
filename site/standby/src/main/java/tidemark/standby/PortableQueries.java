package tidemark.standby;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tidemark.core.SqlException;
import tidemark.passthrough.standby.Inquiry;
import tidemark.passthrough.wire.FramedMessage;
import tidemark.pgclient.effects.Portability;
import tidemark.pgclient.effects.Portability.Needs;
import tidemark.pgclient.effects.Portability.Trait;
import tidemark.sql.syntax.Mentions;

/** Remembers, for one state of the catalog, which queries the standby may answer. */
final class PortableQueries {
  private static final long MAX_CHARS = 2 << 20;
  private static final int ENTRY_CHARS = 256;

  /** It has either needs or a reason. */
  private record Verdict(@Nullable Needs needs, String reason) {}

  private final Portability portability;
  private final Cache<String, Verdict> verdicts =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumWeight(MAX_CHARS)
          .<String, Verdict>weigher((sql, _) -> ENTRY_CHARS + sql.length())
          .build();

  PortableQueries(Portability portability) {
    this.portability = portability;
  }

  /** Throws the reason if only the primary can answer. */
  Needs on(Inquiry inquiry) {
    Verdict verdict = verdicts.get(inquiry.sql(), this::portable);
    Needs needs = verdict.needs;
    if (needs == null) {
      throw Refusals.unfit(verdict.reason);
    }
    return inquiry.form() instanceof Inquiry.Bound bound && mayReadClock(bound)
        ? needs.with(Trait.READS_CLOCK)
        : needs;
  }

  /** For a session's default configuration of text search. */
  void requireProved(String configuration) {
    portability.requireProved(configuration);
  }

  /** For the ids that a {@link Witness} has given. */
  boolean knowsAll(List<String> relationIds) {
    return relationIds.stream().allMatch(portability::knowsRelation);
  }

  private static boolean mayReadClock(Inquiry.Bound bound) {
    return Mentions.CLOCK_WORD
        .matcher(StandardCharsets.ISO_8859_1.decode(bound.values().duplicate()))
        .find();
  }

  private Verdict portable(String sql) {
    try {
      return new Verdict(portability.of(FramedMessage.toText(sql)), "");
    } catch (SqlException reason) {
      return new Verdict(null, reason.getMessage());
    }
  }
}
