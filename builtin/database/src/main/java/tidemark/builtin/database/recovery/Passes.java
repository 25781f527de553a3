package tidemark.builtin.database.recovery;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import tidemark.store.files.DataDirectory;

/**
 * A replica that stops in good order leaves a random pass in its folder, and in the memory of one
 * other replica. It cannot take part again without asking that one, and asking uses the pass up. So
 * a pass that still matches shows that the replica has done nothing since this folder was its own.
 */
final class Passes {
  private final Map<String, UUID> kept = new HashMap<>();

  /** Says whether the asker's pass is good. */
  boolean answer(Question question) {
    UUID pass = kept.remove(question.from());
    if (question.isLeaving()) {
      kept.put(question.from(), question.pass());
      return false;
    }
    // The answer may be lost, so the pass stays good for the run that has used it.
    boolean isGood = question.pass().equals(pass) || question.run().equals(pass);
    if (isGood) {
      kept.put(question.from(), question.run());
    }
    return isGood;
  }

  /** A folder with no pass, or a damaged one, gives one that nobody keeps. */
  static UUID read(DataDirectory directory) throws IOException {
    return Files.exists(directory.pass())
        ? UUID.nameUUIDFromBytes(Files.readAllBytes(directory.pass()))
        : UUID.randomUUID();
  }

  /** The pass that {@link #read} gives for a file with this text. */
  static UUID of(String text) {
    return UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8));
  }
}
