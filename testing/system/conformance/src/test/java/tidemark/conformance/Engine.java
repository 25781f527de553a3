package tidemark.conformance;

/** Something that runs statements. */
interface Engine {
  Outcome run(Step step);
}
