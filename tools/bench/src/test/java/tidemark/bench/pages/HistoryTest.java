package tidemark.bench.pages;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class HistoryTest {
  private final History history = new History();

  @Test
  void aVersionMayBeShownOnceItIsSentAndNotOnceItIsRefused() {
    assertTrue(history.onShown(0, 0));
    assertEquals(1, history.onSending());
    assertTrue(history.onRefused());

    assertFalse(history.onShown(1, 0));
  }

  @Test
  void aRefusalIsWrongIfAReadHasShownItsVersion() {
    assertTrue(history.onShown(history.onSending(), 0));

    assertFalse(history.onRefused());
  }

  @Test
  void anArticleHasOneEditorAndNoneAfterASaveOfUnknownOutcome() {
    assertTrue(history.tryToEdit());
    assertFalse(history.tryToEdit());
    history.endEdit();
    assertTrue(history.tryToEdit());

    history.onSending();
    history.endEdit();

    assertFalse(history.tryToEdit());
  }
}
