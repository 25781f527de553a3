package tidemark.store.raftfiles;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.DurableFiles;
import tidemark.store.files.DataDirectory;

/**
 * Ratis's record of its term and vote. On a full disk Ratis puts an empty file in its place, and
 * then cannot start. A replica never trusts that record anyway: it first asks the others.
 */
public record VoteFile(DataDirectory directory) {
  private static final Logger LOG = LoggerFactory.getLogger(VoteFile.class);

  private Path path() {
    return directory.log().resolve("raft-meta");
  }

  boolean isLost() throws IOException {
    return Files.exists(path()) && Files.size(path()) == 0;
  }

  public boolean hasTerm(long term) throws IOException {
    return Files.exists(path()) && Files.readAllLines(path()).contains("term=" + term);
  }

  /** The caller must hold the folder's lock. */
  void remake(boolean hasOnlyCopy) throws IOException {
    long term = LogRepair.run(directory, hasOnlyCopy);
    // A pass would vouch that the replica remembers its votes.
    Files.deleteIfExists(directory.pass());
    DurableFiles.sync(directory.root());
    LOG.warn("A full disk has cost this replica its record of elections. It goes by its log");
    DurableFiles.replace(path(), "term=%d\nvotedFor=\n".formatted(term));
  }
}
