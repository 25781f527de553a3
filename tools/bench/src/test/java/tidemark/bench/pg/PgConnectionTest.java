package tidemark.bench.pg;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PgConnectionTest implements PgConnection.Listener {
  private static final Sql QUERY = new Sql("query", "SELECT 1");

  private final PgConnection connection = new PgConnection("eu-1", Login.DEV, List.of(QUERY), this);
  private final EmbeddedChannel channel = new EmbeddedChannel(connection);
  private final List<Reply> replies = new ArrayList<>();

  @Override
  public void onIdle(PgConnection idle) {}

  @Override
  public void onClosed(PgConnection closed, Reply.Failed failure) {}

  @BeforeEach
  void logIn() {
    receive('S', "tidemark.token\0" + "50\0");
    receive('Z', "I");
    receive('Z', "I");
    channel.releaseOutbound();
  }

  @Test
  void replacesTheTokenOnlyWhenItMust() {
    assertFalse(replacesToken(50, false));
    assertTrue(replacesToken(40, false));
    assertFalse(replacesToken(40, true));
    assertTrue(replacesToken(60, true));
  }

  @Test
  void anAnswerHasTheLastStatementsRowsAndItsLabel() {
    send(60, false);

    receive('D', "\0\1\0\0\0\2" + "60");
    receive('C', "SELECT 1\0");
    receive('S', "tidemark.snapshot\0" + "70\0");
    receive('S', "tidemark.source\0site\0");
    receive('D', "\0\2\0\0\0\1a\377\377\377\377");
    receive('C', "SELECT 1\0");
    receive('Z', "I");

    var answer = (Reply.Answered) replies.getFirst();
    assertEquals("a\t\\N\n", new String(answer.rows(), StandardCharsets.UTF_8));
    assertEquals(
        List.of(70L, 60L, "site"), List.of(answer.label(), answer.token(), answer.source()));
  }

  @Test
  void aPooledReadIsHeldToTheTokenThatTheConnectionKept() {
    send(0, true);

    receive('Z', "I");

    assertEquals(50, ((Reply.Answered) replies.getFirst()).token());
  }

  @Test
  void anErrorSettlesTheOutcomeAndALostConnectionDoesNot() {
    send(50, false);
    receive('E', "C53000\0Mbusy\0\0");
    receive('Z', "I");
    send(50, false);
    channel.close().syncUninterruptibly();

    assertEquals(new Reply.Failed("53000", "eu-1: busy"), replies.getFirst());
    assertFalse(((Reply.Failed) replies.getFirst()).outcomeUnknown());
    assertTrue(((Reply.Failed) replies.getLast()).outcomeUnknown());
  }

  private boolean replacesToken(long token, boolean keepsHigher) {
    boolean replaced = send(token, keepsHigher).contains("token\0");
    receive('Z', "I");
    return replaced;
  }

  private String send(long token, boolean keepsHigher) {
    connection.write(new Request(List.of(QUERY.with()), token, keepsHigher, true, 0, replies::add));
    connection.flush();
    ByteBuf sent = channel.readOutbound();
    String text = sent.toString(StandardCharsets.ISO_8859_1);
    sent.release();
    return text;
  }

  /** Byte by byte, as the worst network would deliver it. */
  private void receive(char type, String body) {
    ByteBuf message =
        Unpooled.buffer()
            .writeByte(type)
            .writeInt(body.length() + 4)
            .writeBytes(body.getBytes(StandardCharsets.ISO_8859_1));
    while (message.isReadable()) {
      channel.writeInbound(Unpooled.wrappedBuffer(new byte[] {message.readByte()}));
    }
  }
}
