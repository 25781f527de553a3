package tidemark.bench.report;

/** Which scenario a run plays, at which site, and how many rows its bulk update changes. */
public record ScenarioChoice(String name, String site, int bulkRows) {}
