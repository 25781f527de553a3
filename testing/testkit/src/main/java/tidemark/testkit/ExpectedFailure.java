package tidemark.testkit;

import java.lang.reflect.Method;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.Extension;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.extension.TestTemplateInvocationContext;
import org.junit.jupiter.api.extension.TestTemplateInvocationContextProvider;
import org.opentest4j.TestAbortedException;

/** Runs and judges a test that is marked as a {@link KnownBug}. */
final class ExpectedFailure implements TestTemplateInvocationContextProvider {
  /** A bug that needs a race can miss a try. What ought to hold must hold in all of them. */
  static final int TRIES = 3;

  @Override
  public boolean supportsTestTemplate(ExtensionContext context) {
    return true;
  }

  @Override
  public Stream<TestTemplateInvocationContext> provideTestTemplateInvocationContexts(
      ExtensionContext context) {
    return tries(context.getRequiredTestMethod().getAnnotation(KnownBug.class).failsWith())
        .map(TestTemplateInvocationContext.class::cast);
  }

  /** JUnit runs each before it asks for the next, which comes only if all so far have passed. */
  static Stream<Trial> tries(String failsWith) {
    Trial trial = new Trial(Pattern.compile(failsWith));
    return IntStream.range(0, TRIES).takeWhile(made -> trial.passes == made).mapToObj(_ -> trial);
  }

  static final class Trial implements TestTemplateInvocationContext, InvocationInterceptor {
    private final Pattern failsWith;
    private int passes;

    private Trial(Pattern failsWith) {
      this.failsWith = failsWith;
    }

    @Override
    public List<Extension> getAdditionalExtensions() {
      return List.of(this);
    }

    @Override
    public void interceptTestTemplateMethod(
        Invocation<@Nullable Void> test,
        ReflectiveInvocationContext<Method> call,
        ExtensionContext context)
        throws Throwable {
      judge(test);
    }

    void judge(Invocation<@Nullable Void> test) throws Throwable {
      try {
        test.proceed();
      } catch (Exception | AssertionError failure) {
        if (failsWith.matcher(String.valueOf(failure.getMessage())).find()) {
          throw new TestAbortedException("a known bug: " + failure.getMessage(), failure);
        }
        throw failure;
      }
      passes++;
      if (passes == TRIES) {
        throw new AssertionError("the known bug did not show; if it is fixed, mark this @Test");
      }
    }
  }
}
