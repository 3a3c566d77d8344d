package driver;

import io.opentelemetry.api.GlobalOpenTelemetry;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.context.Scope;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;

/** Requests each URL of the arguments under one root span. */
public final class Redirect {
  /** Follows redirects. */
  public static void main(String[] urls) throws Exception {
    HttpClient client = HttpClient.newBuilder().followRedirects(HttpClient.Redirect.NORMAL).build();
    Span root = GlobalOpenTelemetry.getTracer("job").spanBuilder("job").startSpan();
    try (Scope scope = root.makeCurrent()) {
      for (String url : urls) {
        HttpRequest request = HttpRequest.newBuilder(URI.create(url)).build();
        client.send(request, HttpResponse.BodyHandlers.discarding());
      }
    }
    root.end();
  }
}
