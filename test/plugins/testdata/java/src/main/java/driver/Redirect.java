package driver;

import com.dalmorapay.retrace.Retrace;
import com.google.api.client.http.GenericUrl;
import com.google.api.client.http.javanet.NetHttpTransport;
import io.opentelemetry.api.GlobalOpenTelemetry;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.context.Scope;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import org.apache.hc.client5.http.async.methods.SimpleRequestBuilder;
import org.apache.hc.client5.http.classic.methods.HttpGet;
import org.apache.hc.client5.http.impl.async.HttpAsyncClients;

/** Requests each URL of the arguments with each of six clients, under one root span. */
public final class Redirect {
  /** Follows redirects. */
  public static void main(String[] urls) throws Exception {
    Retrace.trigger("ready", "1".repeat(32)).join(); // The plug-in then has its token.
    HttpClient client = HttpClient.newBuilder().followRedirects(HttpClient.Redirect.NORMAL).build();
    Span root = GlobalOpenTelemetry.getTracer("job").spanBuilder("job").startSpan();
    try (Scope scope = root.makeCurrent();
        var apache4 = org.apache.http.impl.client.HttpClients.createDefault();
        var apache5 = org.apache.hc.client5.http.impl.classic.HttpClients.createDefault();
        var apache5Async = HttpAsyncClients.createDefault()) {
      apache5Async.start();
      for (String url : urls) {
        if (!url.endsWith("/retry")) { // Only Apache's retries are observed.
          HttpRequest request = HttpRequest.newBuilder(URI.create(url)).build();
          client.send(request, HttpResponse.BodyHandlers.discarding());
          URI.create(url).toURL().openStream().close();
          apache5Async.execute(SimpleRequestBuilder.get(url).build(), null).get();
        }
        apache4.execute(new org.apache.http.client.methods.HttpGet(url), response -> null);
        apache5.execute(new HttpGet(url), response -> null);
      }
      // Reading such a response makes the Java agent start a span that it never ends, and then
      // ignore each URLConnection of this thread.
      var google = new NetHttpTransport().createRequestFactory();
      for (String url : urls) {
        if (!url.endsWith("/retry")) {
          google.buildGetRequest(new GenericUrl(url)).execute().ignore();
        }
      }
    }
    root.end();
  }
}
