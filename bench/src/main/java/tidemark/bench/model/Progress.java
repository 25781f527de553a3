package tidemark.bench.model;

import java.util.List;

/**
 * News from one generator.
 *
 * @param completeThrough every write of that generator's at or below this timestamp has now been
 *     reported
 * @param highestSeen the highest timestamp that it has met
 */
public record Progress(List<Commit> commits, long completeThrough, long highestSeen) {}
