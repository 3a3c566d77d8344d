package driver;

import com.dalmorapay.retrace.Retrace;
import io.opentelemetry.api.GlobalOpenTelemetry;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.context.Scope;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import org.apache.hc.client5.http.classic.methods.HttpGet;

/** Requests each URL of the arguments with each of four clients, under one root span. */
public final class Redirect {
  /** Follows redirects. */
  public static void main(String[] urls) throws Exception {
    Retrace.trigger("ready", "1".repeat(32)).join(); // The plug-in then has its token.
    HttpClient client = HttpClient.newBuilder().followRedirects(HttpClient.Redirect.NORMAL).build();
    Span root = GlobalOpenTelemetry.getTracer("job").spanBuilder("job").startSpan();
    try (Scope scope = root.makeCurrent();
        var apache4 = org.apache.http.impl.client.HttpClients.createDefault();
        var apache5 = org.apache.hc.client5.http.impl.classic.HttpClients.createDefault()) {
      for (String url : urls) {
        HttpRequest request = HttpRequest.newBuilder(URI.create(url)).build();
        client.send(request, HttpResponse.BodyHandlers.discarding());
        URI.create(url).toURL().openStream().close();
        apache4.execute(new org.apache.http.client.methods.HttpGet(url), response -> null);
        apache5.execute(new HttpGet(url), response -> null);
      }
    }
    root.end();
  }
}
