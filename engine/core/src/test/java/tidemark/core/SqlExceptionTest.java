package tidemark.core;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SqlExceptionTest {
  @Test
  void anErrorAsTheFirstReleaseStoredItHasNoFields() {
    ByteReader in =
        new ByteReader(
            new ByteWriter().string("23505").string("twice").varLong(3).int8(7).toBytes());
    SqlException error = SqlException.readFrom(in);
    assertEquals(
        List.of("23505", "twice", 2, Map.of(), 7),
        List.of(
            error.state(),
            error.getMessage(),
            error.argumentRow().orElseThrow(),
            error.fields(),
            in.int8()));
  }

  @Test
  void fieldsAreStoredWithIt() {
    ByteWriter out = new ByteWriter();
    new SqlException("23502", "null")
        .with(SqlException.Field.COLUMN, "a")
        .inArgumentRow(1)
        .writeTo(out);
    assertEquals(
        Map.of(SqlException.Field.COLUMN, "a"),
        SqlException.readFrom(new ByteReader(out.toBytes())).fields());
  }
}
