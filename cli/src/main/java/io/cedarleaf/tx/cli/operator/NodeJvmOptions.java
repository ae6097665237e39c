package io.cedarleaf.tx.cli.operator;

import com.google.common.base.CharMatcher;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;

/** The JVM options that bin/cedartx gives to a node, from bin/node-jvm-options.sh. */
final class NodeJvmOptions {
  private NodeJvmOptions() {}

  /** Returns the default options, followed by userOptions, which take precedence. */
  static List<String> mergeWithDefaults(List<String> userOptions) throws IOException {
    var properties = new Properties();
    try (InputStream input = Resources.getResource("node-jvm-options.sh").openStream()) {
      properties.load(input);
    }
    List<String> options = new ArrayList<>(getWords(properties, "node_options"));
    if (System.getProperty("os.name").equals("Linux")) {
      options.addAll(getWords(properties, "node_linux_options"));
    }
    String collectorPattern = getWords(properties, "other_collector_pattern").getFirst();
    if (userOptions.stream().noneMatch(option -> option.matches(collectorPattern))) {
      options.addAll(getWords(properties, "node_collector_options"));
    }
    options.addAll(userOptions);
    return options;
  }

  private static List<String> getWords(Properties properties, String name) {
    return List.of(CharMatcher.is('"').trimFrom(properties.getProperty(name)).split(" ", -1));
  }
}
