package tidemark.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.json.JsonMapper;

class PatroniCheckTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      false | {"ttl": 30}
      true  | {"ignore_slots": [{"name": "other"}, {"plugin": "pgoutput"}]}
      false | {"ignore_slots": [{"plugin": "pgoutput", "database": "other"}]}
      false | {"ignore_slots": [{"type": "physical"}]}
      true  | {"slots": {"tidemark_5": {"database": "shop", "plugin": "pgoutput"}}}
      false | {"slots": {"tidemark_5": {"database": "shop", "plugin": "wal2json"}}}
      false | {"slots": {"tidemark_6": {"database": "shop", "plugin": "pgoutput"}}}
      false | {"slots": {"tidemark_5": null}, "ignore_slots": [{"name": "tidemark_5"}]}
      """)
  void theSlotIsKeptOnlyIfPatroniKnowsItAsItIs(boolean isKept, String configuration) {
    assertEquals(
        isKept,
        PatroniCheck.keeps(JsonMapper.shared().readTree(configuration), "tidemark_5", "shop"));
  }
}
