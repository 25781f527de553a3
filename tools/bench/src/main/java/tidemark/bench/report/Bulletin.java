package tidemark.bench.report;

import java.util.Map;
import tidemark.bench.model.Verdict;

/** One generator's figures for one second, and its verdict and errors so far. */
public record Bulletin(
    int second, Second figures, Verdict verdict, Map<String, String> errorExamples) {}
