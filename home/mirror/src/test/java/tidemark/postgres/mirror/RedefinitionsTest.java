package tidemark.postgres.mirror;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.log.Touch;
import tidemark.sql.catalog.Catalog;

class RedefinitionsTest {
  private final Redefinitions redefinitions = new Redefinitions();

  @Test
  void aChangeThatWasReadAheadOfItsSealIsToldOfOnceMore() {
    assertTrue(endsAllAnswers());
    redefinitions.onSealed(/* isReadingAhead= */ true);
    assertTrue(endsAllAnswers());
    redefinitions.onSealed(/* isReadingAhead= */ true);
    assertFalse(endsAllAnswers());
  }

  private boolean endsAllAnswers() {
    return redefinitions.take(Catalog.EMPTY, Catalog.EMPTY, List.of()).contains(Touch.CATALOG);
  }
}
