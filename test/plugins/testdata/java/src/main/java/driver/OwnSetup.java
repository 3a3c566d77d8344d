package driver;

import io.opentelemetry.exporter.otlp.http.trace.OtlpHttpSpanExporter;
import io.opentelemetry.sdk.OpenTelemetrySdk;
import io.opentelemetry.sdk.autoconfigure.AutoConfiguredOpenTelemetrySdk;
import io.opentelemetry.sdk.autoconfigure.AutoConfiguredOpenTelemetrySdkBuilder;
import io.opentelemetry.sdk.trace.samplers.Sampler;

/** Sets up the SDK with a customizer, and ends one span. */
public final class OwnSetup {
  /** An argument is the endpoint of the exporter. With none, the sampler is replaced. */
  public static void main(String[] arguments) {
    AutoConfiguredOpenTelemetrySdkBuilder builder = AutoConfiguredOpenTelemetrySdk.builder();
    if (arguments.length == 0) {
      builder.addTracerProviderCustomizer(
          (provider, config) -> provider.setSampler(Sampler.alwaysOn()));
    } else {
      builder.addSpanExporterCustomizer(
          (exporter, config) -> OtlpHttpSpanExporter.builder().setEndpoint(arguments[0]).build());
    }
    try (OpenTelemetrySdk sdk = builder.build().getOpenTelemetrySdk()) {
      sdk.getTracer("job").spanBuilder("uncounted").startSpan().end();
    }
  }
}
