import java.util.Set;
import org.junit.platform.engine.FilterResult;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.PostDiscoveryFilter;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;

/** Usage: RunTests CLASS METHOD. Runs one test method and prints its result as the last line. */
public final class RunTests {
  /** The exceptions of Guava's Verify and Preconditions, and of the log's integrity checks. */
  private static final Set<String> INVARIANT_EXCEPTIONS =
      Set.of(
          "VerifyException",
          "IllegalStateException",
          "IllegalArgumentException",
          "CorruptLogException");

  public static void main(String[] arguments) {
    PostDiscoveryFilter methodFilter =
        descriptor ->
            FilterResult.includedIf(
                descriptor.getSource().orElse(null) instanceof MethodSource method
                    && method.getMethodName().equals(arguments[1]));
    var listener = new SummaryGeneratingListener();
    LauncherFactory.create()
        .execute(
            LauncherDiscoveryRequestBuilder.request()
                .selectors(DiscoverySelectors.selectClass(arguments[0]))
                .filters(methodFilter)
                .build(),
            listener);
    var summary = listener.getSummary();
    String result = summary.getTestsSucceededCount() > 0 ? "passed" : "no such test";
    if (!summary.getFailures().isEmpty()) {
      Throwable failure = summary.getFailures().getFirst().getException();
      failure.printStackTrace(System.out);
      result = classifyFailure(failure);
    }
    System.out.println("\n" + result);
    System.exit(0);
  }

  private static String classifyFailure(Throwable failure) {
    if (failure instanceof AssertionError) {
      return "caught by an assertion";
    }
    String name = failure.getClass().getSimpleName();
    return INVARIANT_EXCEPTIONS.contains(name) ? "caught by an invariant" : "threw " + name;
  }
}
