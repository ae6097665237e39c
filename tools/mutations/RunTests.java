import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.platform.engine.FilterResult;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.PostDiscoveryFilter;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;

/** Usage: RunTests CLASS METHOD FILE. Runs one test method and writes its outcome to FILE. */
public final class RunTests {
  /** The exceptions of Guava's Verify and Preconditions, and of the log's integrity checks. */
  private static final Set<String> INVARIANT_EXCEPTIONS =
      Set.of(
          "VerifyException",
          "IllegalStateException",
          "IllegalArgumentException",
          "CorruptLogException");

  public static void main(String[] arguments) throws IOException {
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
    String outcome = summary.getTestsSucceededCount() > 0 ? "passed" : "no such test";
    if (!summary.getFailures().isEmpty()) {
      Throwable failure = summary.getFailures().getFirst().getException();
      failure.printStackTrace(System.out);
      outcome = classifyFailure(failure);
    }
    Files.writeString(Path.of(arguments[2]), outcome);
    System.exit(0);
  }

  private static String classifyFailure(Throwable failure) {
    if (failure instanceof AssertionError) {
      return "failed an assertion";
    }
    String name = failure.getClass().getSimpleName();
    return INVARIANT_EXCEPTIONS.contains(name) ? "failed an invariant" : "threw " + name;
  }
}
