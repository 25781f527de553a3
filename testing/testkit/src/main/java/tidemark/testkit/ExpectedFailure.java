package tidemark.testkit;

import java.lang.reflect.Method;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Judges a test that is marked as a {@link KnownBug}. */
final class ExpectedFailure implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<@Nullable Void> test,
      ReflectiveInvocationContext<Method> call,
      ExtensionContext context)
      throws Throwable {
    judge(test, call.getExecutable().getAnnotation(KnownBug.class).failsWith());
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<@Nullable Void> test,
      ReflectiveInvocationContext<Method> call,
      ExtensionContext context)
      throws Throwable {
    interceptTestMethod(test, call, context);
  }

  static void judge(Invocation<@Nullable Void> test, String failsWith) throws Throwable {
    try {
      test.proceed();
    } catch (Exception | AssertionError failure) {
      if (Pattern.compile(failsWith).matcher(String.valueOf(failure.getMessage())).find()) {
        throw new TestAbortedException("a known bug: " + failure.getMessage(), failure);
      }
      throw failure;
    }
    throw new AssertionError("the known bug did not show; if it is fixed, remove @KnownBug");
  }
}
