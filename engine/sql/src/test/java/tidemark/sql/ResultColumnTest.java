package tidemark.sql;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Test;
import tidemark.core.ByteReader;
import tidemark.core.ByteWriter;
import tidemark.core.SqlType;
import tidemark.core.TypeModifier;

class ResultColumnTest {
  @Test
  void aColumnThatTheFirstReleaseStoredHasNoModifier() {
    byte[] stored = {2, 'i', 'd', 8};
    assertEquals(
        new ResultColumn("id", SqlType.VARCHAR), ResultColumn.readFrom(new ByteReader(stored)));
  }

  @Test
  void modifiersSurviveEncoding() {
    List<ResultColumn> columns =
        List.of(
            new ResultColumn("a", SqlType.NUMERIC, new TypeModifier(5, -2)),
            new ResultColumn("b", SqlType.VARCHAR_ARRAY, new TypeModifier(9, 0)),
            new ResultColumn("c", SqlType.TIMESTAMP, new TypeModifier(0, 0)),
            new ResultColumn("d", SqlType.TIMESTAMP));
    byte[] bytes = new ByteWriter().list(columns, ResultColumn::writeTo).toBytes();
    assertEquals(columns, new ByteReader(bytes).list(ResultColumn::readFrom));
  }
}
