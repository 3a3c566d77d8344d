package driver;

import io.opentelemetry.api.GlobalOpenTelemetry;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.context.Context;
import java.net.URI;
import java.net.URLConnection;

/** Requests each URL of the arguments in a client span of its own, with no Java agent. */
public final class ManualRedirect {
  /** Follows redirects. */
  public static void main(String[] urls) throws Exception {
    for (String url : urls) {
      Span span =
          GlobalOpenTelemetry.getTracer("job")
              .spanBuilder("GET")
              .setSpanKind(SpanKind.CLIENT)
              .startSpan();
      URLConnection request = URI.create(url).toURL().openConnection();
      GlobalOpenTelemetry.getPropagators()
          .getTextMapPropagator()
          .inject(Context.root().with(span), request, URLConnection::setRequestProperty);
      request.getInputStream().close();
      span.end();
    }
  }
}
