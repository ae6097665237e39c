package io.cedarleaf.tx.server.monitoring;

import com.google.common.io.Resources;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpHeaders;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.HttpStatusException;
import com.linecorp.armeria.server.ServiceRequestContext;
import com.linecorp.armeria.server.file.HttpFile;
import com.linecorp.armeria.server.file.MediaTypeResolver;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Serves the files in directories of the class path, and reads each only once. Armeria's
 * FileService opens the jar for every request, and leaves the descriptor to the garbage collector.
 */
final class StaticFiles implements HttpService {
  /** A file has one such path, so the cache is no larger than the directories. */
  private static final Pattern PATH_PATTERN = Pattern.compile("/\\w[\\w.-]*");

  private final List<String> resourceDirectories;
  private final HttpHeaders headers;
  private final Map<String, HttpService> filesByPath = new ConcurrentHashMap<>();

  StaticFiles(List<String> resourceDirectories, HttpHeaders headers) {
    this.resourceDirectories = resourceDirectories;
    this.headers = headers;
  }

  @Override
  public HttpResponse serve(ServiceRequestContext context, HttpRequest request) throws Exception {
    String path = context.mappedPath().equals("/") ? "/index.html" : context.mappedPath();
    HttpService file =
        PATH_PATTERN.matcher(path).matches()
            ? filesByPath.computeIfAbsent(path, this::loadFile)
            : null;
    if (file == null) {
      throw HttpStatusException.of(HttpStatus.NOT_FOUND);
    }
    return file.serve(context, request);
  }

  private @Nullable HttpService loadFile(String path) {
    for (String directory : resourceDirectories) {
      URL url = StaticFiles.class.getClassLoader().getResource(directory + path);
      var type = MediaTypeResolver.ofDefault().guessFromPath(path, null);
      if (url != null && type != null) {
        try {
          return HttpFile.builder(HttpData.wrap(Resources.toByteArray(url)))
              .setHeaders(headers)
              .contentType(type)
              .build()
              .asService();
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    }
    return null;
  }
}
