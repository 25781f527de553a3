package recipes;

import com.zaxxer.hikari.HikariDataSource;
import jakarta.servlet.AsyncContext;
import jakarta.servlet.DispatcherType;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.ServletOutputStream;
import jakarta.servlet.ServletRequest;
import jakarta.servlet.ServletResponse;
import jakarta.servlet.WriteListener;
import jakarta.servlet.http.Cookie;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletRequestWrapper;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.context.annotation.Bean;
import org.springframework.core.Ordered;
import org.springframework.core.annotation.Order;
import org.springframework.http.HttpHeaders;
import org.springframework.http.ResponseCookie;
import org.springframework.stereotype.Component;
import org.springframework.util.ReflectionUtils;
import org.springframework.web.filter.OncePerRequestFilter;
import org.springframework.web.util.ContentCachingResponseWrapper;
import tidemark.client.TokenDataSource;
import tidemark.client.UserToken;

/** Carries each visitor's token in a cookie, in a Spring Boot application. */
@Component
@Order(Ordered.HIGHEST_PRECEDENCE)
public class TidemarkTokens extends OncePerRequestFilter {
  /** Each token has a cookie of its own, so that a slower response cannot replace a newer one. */
  private static final String PREFIX = "tidemark_token";

  /** After 2 s every read reflects a write anyway, and a token that is forgotten can do no harm. */
  private static final int LIFETIME_SECONDS = 10;

  /** A response's headers have a limit, and the other cookies soon expire. */
  private static final int MAX_DELETED = 16;

  @Bean
  static BeanPostProcessor wrapThePool() {
    return new BeanPostProcessor() {
      @Override
      public Object postProcessAfterInitialization(Object bean, String name) {
        return bean instanceof HikariDataSource pool ? new TokenDataSource(pool) : bean;
      }
    };
  }

  /** The result of an asynchronous task comes in a dispatch of its own, which saves its token. */
  @Override
  protected boolean shouldNotFilterAsyncDispatch() {
    return false;
  }

  @Override
  protected void doFilterInternal(
      HttpServletRequest request, HttpServletResponse response, FilterChain chain)
      throws ServletException, IOException {
    List<Cookie> given =
        Stream.of(Objects.requireNonNullElse(request.getCookies(), new Cookie[0]))
            .filter(cookie -> cookie.getName().matches(PREFIX + "\\w*"))
            .filter(cookie -> UserToken.isToken(cookie.getValue()))
            .toList();
    List<String> saved = given.stream().map(Cookie::getValue).toList();
    List<String> known =
        request.getAttribute(PREFIX) instanceof UserToken ofTask && !saved.contains(ofTask.value())
            ? List.of(ofTask.value())
            : saved;
    try (UserToken token = UserToken.openAll(known)) {
      request.setAttribute(PREFIX, token);
      // A request that may write what it reads must not read what has been replaced.
      if (!request.getMethod().equals("GET")) {
        token.refresh();
      }
      Runnable save =
          () -> {
            String value = token.value();
            // Any other value stands only for cookies that the visitor already has.
            boolean isNew = value.matches("[1-9]\\d*") && !saved.contains(value);
            // After a later dispatch has begun, that has the newer token.
            if (isNew && token.equals(request.getAttribute(PREFIX))) {
              replaceCookies(given, value, response);
            }
          };
      // A response that is not held takes no cookie by the time that the chain returns.
      Thread own = Thread.currentThread();
      token.onRise(
          () -> {
            if (own.equals(Thread.currentThread())) {
              save.run();
            }
          });
      save.run();
      SeenRequest seen = new SeenRequest(request, response, save);
      boolean hasSucceeded = false;
      try {
        chain.doFilter(seen, seen.held);
        hasSucceeded = true;
      } finally {
        save.run();
        seen.held.release(hasSucceeded);
      }
    }
  }

  private static void replaceCookies(
      List<Cookie> given, String token, HttpServletResponse response) {
    List<String> others = new ArrayList<>(response.getHeaders(HttpHeaders.SET_COOKIE));
    others.removeIf(header -> header.matches(PREFIX + "_\\d+=.*"));
    String name = PREFIX + "_" + token;
    response.setHeader(HttpHeaders.SET_COOKIE, header(name, token, LIFETIME_SECONDS));
    // Under any other name, such as a forwarded write's, the browser may have a newer token by now.
    given.stream()
        .filter(old -> old.getName().equals(PREFIX + "_" + old.getValue()))
        .filter(old -> !old.getName().equals(name))
        .limit(MAX_DELETED)
        .forEach(old -> others.add(header(old.getName(), "", 0)));
    others.forEach(header -> response.addHeader(HttpHeaders.SET_COOKIE, header));
  }

  private static String header(String name, String value, int seconds) {
    return ResponseCookie.from(name, value)
        .path("/")
        .httpOnly(true)
        .sameSite("Lax")
        .maxAge(seconds)
        .build()
        .toString();
  }

  /**
   * A forward puts its own request inside this one, which then tells of it. A task that ends the
   * response by itself has no later dispatch, so its token is saved as it does that.
   */
  private static final class SeenRequest extends HttpServletRequestWrapper {
    final HeldResponse held;

    SeenRequest(HttpServletRequest real, HttpServletResponse response, Runnable save) {
      super(real);
      held = new HeldResponse(this, response, save);
    }

    @Override
    public AsyncContext startAsync() {
      return saving(super.startAsync());
    }

    @Override
    public AsyncContext startAsync(ServletRequest request, ServletResponse response) {
      return saving(super.startAsync(request, response));
    }

    @Override
    public AsyncContext getAsyncContext() {
      return saving(super.getAsyncContext());
    }

    private AsyncContext saving(AsyncContext real) {
      InvocationHandler handler =
          (proxy, method, arguments) -> {
            if (method.getName().equals("complete")) {
              held.saveToken();
            }
            Object result = ReflectionUtils.invokeMethod(method, real, arguments);
            return held.real.equals(result) ? held : result;
          };
      Class<?>[] types = {AsyncContext.class};
      return (AsyncContext) Proxy.newProxyInstance(getClass().getClassLoader(), types, handler);
    }
  }

  private interface Ending {
    void send() throws IOException;
  }

  /** Waits for the request's end, since a transaction may commit after its method has answered. */
  private static final class HeldResponse extends ContentCachingResponseWrapper {
    private final HttpServletRequest request;
    private final HttpServletResponse real;
    private final Runnable save;
    private Ending ending;
    private PrintWriter writer;
    private volatile boolean isReleased;

    HeldResponse(HttpServletRequest request, HttpServletResponse real, Runnable save) {
      super(real);
      this.request = request;
      this.real = real;
      this.save = save;
    }

    /** Only the thread that writes the response may touch its headers. */
    void saveToken() {
      if (!real.isCommitted()) {
        save.run();
      }
    }

    /** The container itself ends a forwarded or an asynchronous response, so those cannot wait. */
    private boolean isHeld() {
      DispatcherType type = request.getDispatcherType();
      if ((type != DispatcherType.REQUEST && type != DispatcherType.INCLUDE)
          || request.isAsyncStarted()) {
        isReleased = true;
      }
      return !isReleased;
    }

    @Override
    public ServletOutputStream getOutputStream() throws IOException {
      return new Body();
    }

    @Override
    public PrintWriter getWriter() throws IOException {
      if (writer == null && (isHeld() || request.isAsyncStarted())) {
        setCharacterEncoding(getCharacterEncoding());
        writer = new PrintWriter(new Unbuffered(new Body(), getCharacterEncoding()));
      }
      return writer != null ? writer : real.getWriter();
    }

    private ServletOutputStream destination() throws IOException {
      if (isHeld()) {
        return super.getOutputStream();
      }
      sendHeld(false);
      return real.getOutputStream();
    }

    /** It may be taken while the response is held, and written to long after. */
    private final class Body extends ServletOutputStream {
      @Override
      public void write(int value) throws IOException {
        destination().write(value);
      }

      @Override
      public void write(byte[] bytes, int start, int length) throws IOException {
        destination().write(bytes, start, length);
      }

      @Override
      public void flush() throws IOException {
        destination().flush();
      }

      @Override
      public boolean isReady() {
        return isHeld() || realStream().isReady();
      }

      @Override
      public void setWriteListener(WriteListener listener) {
        realStream().setWriteListener(listener);
      }

      private ServletOutputStream realStream() {
        try {
          return real.getOutputStream();
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    }

    @Override
    public void flushBuffer() throws IOException {
      if (!isHeld()) {
        sendHeld(false);
        real.flushBuffer();
      }
    }

    @Override
    public void sendRedirect(String location) throws IOException {
      endWith(SC_FOUND, () -> real.sendRedirect(location));
    }

    @Override
    public void sendError(int status) throws IOException {
      endWith(status, () -> real.sendError(status));
    }

    @Override
    public void sendError(int status, String message) throws IOException {
      endWith(status, () -> real.sendError(status, message));
    }

    private void endWith(int status, Ending given) throws IOException {
      if (!isHeld()) {
        saveToken();
        given.send();
      } else if (ending == null) {
        setStatus(status);
        ending = given;
      }
    }

    @Override
    public boolean isCommitted() {
      return ending != null || super.isCommitted();
    }

    void release(boolean hasSucceeded) throws IOException {
      boolean isWhole = isHeld();
      isReleased = true;
      if (ending != null) {
        ending.send();
      } else if (hasSucceeded) {
        sendHeld(isWhole);
      }
    }

    private synchronized void sendHeld(boolean isWhole) throws IOException {
      saveToken();
      copyBodyToResponse(isWhole);
    }
  }

  /** Keeps no text back, since nobody flushes it when an asynchronous response ends. */
  private static final class Unbuffered extends Writer {
    private final Writer encoder;

    Unbuffered(OutputStream body, String encoding) {
      encoder = new OutputStreamWriter(body, Charset.forName(encoding));
    }

    @Override
    public void write(char[] text, int start, int length) throws IOException {
      encoder.write(text, start, length);
      encoder.flush();
    }

    @Override
    public void flush() {}

    @Override
    public void close() {}
  }
}
