package tidemark.bench.load;

import java.util.Map;
import java.util.function.LongSupplier;
import tidemark.bench.model.Checker;
import tidemark.bench.model.Ledger;
import tidemark.bench.workload.Workload;

/**
 * What all of a generator's threads have in common.
 *
 * @param labelled whether the servers label their answers
 * @param checks whether answers are checked
 * @param newIds gives ids that no other thread, generator or run uses
 */
record Shared(
    Workload workload,
    Tokens tokens,
    WriteMix mix,
    boolean labelled,
    Ledger ledger,
    DirectCommits directCommits,
    Checker checker,
    boolean checks,
    long tickNanos,
    LongSupplier newIds,
    Map<String, String> errorExamples) {}
