package tidemark.core;

import java.time.DayOfWeek;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneOffsetTransitionRule;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The IANA time zone database that ships with Tidemark, in the ThreeTen library. The JDK's own copy
 * is as old as the JDK, so two nodes could disagree about the same instant.
 */
final class ZoneDatabase extends ZoneRulesProvider {
  /** Keeps these zones apart from the JDK's, which have the same names. */
  private static final String PREFIX = "tidemark/";

  static final Set<String> NAMES = org.threeten.bp.zone.ZoneRulesProvider.getAvailableZoneIds();
  static final String VERSION =
      org.threeten.bp.zone.ZoneRulesProvider.getVersions("Etc/UTC").lastKey();

  static {
    registerProvider(new ZoneDatabase());
  }

  private ZoneDatabase() {}

  /** The zone with one of the {@link #NAMES}. */
  static ZoneId zone(String name) {
    return ZoneId.of(PREFIX + name).normalized();
  }

  @Override
  protected Set<String> provideZoneIds() {
    return NAMES.stream().map(name -> PREFIX + name).collect(Collectors.toSet());
  }

  /** Standard and summer time are not told apart, since only their sum matters here. */
  @Override
  protected ZoneRules provideRules(String id, boolean forCaching) {
    var rules =
        org.threeten.bp.zone.ZoneRulesProvider.getRules(id.substring(PREFIX.length()), false);
    ZoneOffset first = offset(rules.getOffset(org.threeten.bp.LocalDateTime.MIN));
    return ZoneRules.of(
        first,
        first,
        List.of(),
        rules.getTransitions().stream().map(ZoneDatabase::transition).toList(),
        rules.getTransitionRules().stream().map(ZoneDatabase::yearlyRule).toList());
  }

  @Override
  protected NavigableMap<String, ZoneRules> provideVersions(String id) {
    return new TreeMap<>(Map.of(VERSION, provideRules(id, false)));
  }

  private static ZoneOffsetTransition transition(org.threeten.bp.zone.ZoneOffsetTransition change) {
    ZoneOffset before = offset(change.getOffsetBefore());
    return ZoneOffsetTransition.of(
        LocalDateTime.ofEpochSecond(change.toEpochSecond(), 0, before),
        before,
        offset(change.getOffsetAfter()));
  }

  private static ZoneOffsetTransitionRule yearlyRule(
      org.threeten.bp.zone.ZoneOffsetTransitionRule rule) {
    return ZoneOffsetTransitionRule.of(
        Month.of(rule.getMonth().getValue()),
        rule.getDayOfMonthIndicator(),
        rule.getDayOfWeek() == null ? null : DayOfWeek.of(rule.getDayOfWeek().getValue()),
        LocalTime.ofSecondOfDay(rule.getLocalTime().toSecondOfDay()),
        rule.isMidnightEndOfDay(),
        ZoneOffsetTransitionRule.TimeDefinition.valueOf(rule.getTimeDefinition().name()),
        offset(rule.getStandardOffset()),
        offset(rule.getOffsetBefore()),
        offset(rule.getOffsetAfter()));
  }

  private static ZoneOffset offset(org.threeten.bp.ZoneOffset offset) {
    return ZoneOffset.ofTotalSeconds(offset.getTotalSeconds());
  }
}
