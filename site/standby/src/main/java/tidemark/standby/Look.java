package tidemark.standby;

/**
 * Where the standby stood at one moment.
 *
 * @param replayed the end of the last record that it has replayed in full
 * @param isAtRest whether it has no later record. Otherwise the next may be a commit that already
 *     shows, since the position moves only afterwards.
 * @param commitMicros when the primary made the last commit that it has replayed
 * @param clockMicros its own time
 */
record Look(Server server, long replayed, boolean isAtRest, long commitMicros, long clockMicros) {

  /**
   * While this stays the same, the standby's WAL only grows, and on one timeline.
   *
   * @param connection counts those that were made to look, since any restart ends one
   * @param settingsLoaded when it last read its settings, and how often a dictionary has been
   *     edited
   */
  record Server(
      long connection, String start, String settingsLoaded, long timeline, boolean isInRecovery) {}
}
