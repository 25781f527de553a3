package tidemark.bench.report;

/**
 * Which scenario a run plays, at which site, and how many rows its bulk update changes.
 *
 * @param scale that of the data, with which some events take longer
 */
public record ScenarioChoice(String name, String site, int bulkRows, double scale) {}
