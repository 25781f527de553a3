package tidemark.cache.placement;

/**
 * How many a site has, as one node sees it.
 *
 * @param nodesHere on that node's own machine
 */
public record SiteSize(int nodes, int machines, int nodesHere) {
  /** The part of an index that the node holds when the site has this many copies of it. */
  double partHeld(int copies) {
    return copies == machines ? 1.0 / nodesHere : (double) Math.min(copies, nodes) / nodes;
  }
}
