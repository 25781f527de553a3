package recipes;

import com.zaxxer.hikari.HikariDataSource;
import jakarta.servlet.FilterChain;
import jakarta.servlet.ServletException;
import jakarta.servlet.http.Cookie;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.context.annotation.Bean;
import org.springframework.core.Ordered;
import org.springframework.core.annotation.Order;
import org.springframework.stereotype.Component;
import org.springframework.web.filter.OncePerRequestFilter;
import org.springframework.web.util.ContentCachingResponseWrapper;
import org.springframework.web.util.WebUtils;
import tidemark.client.TokenDataSource;
import tidemark.client.UserToken;

/** Carries each visitor's token in a cookie, in a Spring Boot application. */
@Component
@Order(Ordered.HIGHEST_PRECEDENCE)
public class TidemarkTokens extends OncePerRequestFilter {
  private static final String COOKIE = "tidemark_token";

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
    Cookie given = WebUtils.getCookie(request, COOKIE);
    boolean isToken = given != null && given.getValue().matches("[0-9]{1,18}");
    // The body is held back, since a cookie has to come before it.
    ContentCachingResponseWrapper held = new ContentCachingResponseWrapper(response);
    try (UserToken token = UserToken.open(isToken ? given.getValue() : null)) {
      chain.doFilter(request, held);
      Cookie cookie = new Cookie(COOKIE, token.value());
      cookie.setPath("/");
      cookie.setHttpOnly(true);
      cookie.setMaxAge(LIFETIME_SECONDS);
      response.addCookie(cookie);
    }
    held.copyBodyToResponse();
  }
}
