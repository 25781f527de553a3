package recipes;

import com.zaxxer.hikari.HikariDataSource;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.http.Cookie;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import jakarta.servlet.http.HttpServletResponseWrapper;
import java.io.IOException;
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
import org.springframework.web.filter.OncePerRequestFilter;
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

  @Bean
  static BeanPostProcessor wrapThePool() {
    return new BeanPostProcessor() {
      @Override
      public Object postProcessAfterInitialization(Object bean, String name) {
        return bean instanceof HikariDataSource pool ? new TokenDataSource(pool) : bean;
      }
    };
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
    try (UserToken token = UserToken.openAll(given.stream().map(Cookie::getValue).toList())) {
      String first = token.value();
      Thread own = Thread.currentThread();
      Runnable save =
          () -> {
            String value = token.value();
            if (own.equals(Thread.currentThread()) && !value.equals(first)) {
              replaceCookies(given, value, response);
            }
          };
      // A response takes no cookie once it has begun to leave, so this cannot wait for its end.
      token.onRise(save);
      try {
        chain.doFilter(request, new LateRedirects(response, save));
      } finally {
        save.run();
      }
    }
  }

  private static void replaceCookies(
      List<Cookie> given, String token, HttpServletResponse response) {
    List<String> others = new ArrayList<>(response.getHeaders(HttpHeaders.SET_COOKIE));
    others.removeIf(header -> header.startsWith(PREFIX));
    String name = PREFIX + "_" + token;
    response.setHeader(HttpHeaders.SET_COOKIE, header(name, token, LIFETIME_SECONDS));
    given.stream()
        .filter(old -> !old.getName().equals(name))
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

  /** A transactional method may send its redirect before its transaction has committed. */
  private static final class LateRedirects extends HttpServletResponseWrapper {
    private final Runnable save;
    private boolean isRedirected;

    LateRedirects(HttpServletResponse response, Runnable save) {
      super(response);
      this.save = save;
    }

    @Override
    public void sendRedirect(String location) {
      resetBuffer();
      setStatus(SC_FOUND);
      setHeader(HttpHeaders.LOCATION, location);
      isRedirected = true;
    }

    @Override
    public boolean isCommitted() {
      return isRedirected || super.isCommitted();
    }

    @Override
    public void reset() {
      super.reset();
      save.run();
    }
  }
}
